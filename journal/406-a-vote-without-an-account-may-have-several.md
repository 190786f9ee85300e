# 406. A vote without an account may have several

## What holds today

A block whose event names no account holds for every account that may have cast it. Each of them lifts it for themselves, and the token that has cast it lifts it for all.

## The problem

Votes from release 0.2.0 name no account, and nor do a token's votes before its name is bound. [Entry 388](388-a-vote-knows-its-account.md) gave such a vote to one account from the name's history. That history forgot [a holder who had never signed in](bugs/use-block-vanishes-when-its-name-is-given-out-again.md), and a backup without the audit stream lacks it altogether. Either way a rename ended the block.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Count every binding as a use of the name | A mistaken binding would make two people one for good, so that neither could approve the other's drafts |
| Put the times of all bindings into a backup's summary | It still could not tell a mistaken binding from one in advance |
| Give the block to every candidate | Chosen. A block too many costs one vote, and a block too few lands a draft |

The first version failed its own test. After a restore, a new token with the old name got the old serial too, and so passed for the token that had cast the block. An event's credential now says which restore its serial follows.

## What it costs

Somebody who was bound to a name by mistake may have to withdraw a block that the name's token had cast earlier. After a restore whose audit stream is missing or behind, that name and their own count as one person.
