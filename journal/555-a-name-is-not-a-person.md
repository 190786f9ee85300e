# 555. A name is not a person

## What holds today

The event of each vote, result and save records the token's serial number, and the account that had the name then. A block belongs to that account.
An approval counts only if the cluster knows that it comes from another person than the authors.

## The mistake

Reviews compared names. That was sound while only administrators made tokens. With sign-in, one person can have two names, and `token bind` can give one name to two people in turn.
So [an author approved their own draft](bugs/use-owner-signs-in-and-approves-their-own-draft.md) under a second name, and [a rename lifted an owner's block](bugs/use-renaming-an-owner-lifts-their-block.md).

## The attempts

| Attempt | What got past it |
|---|---|
| Let a block follow every account that has ever had its name | [A former holder lifted the next holder's block](bugs/use-former-holder-of-a-name-lifts-its-owners-block.md) |
| Guess the voter from the name's history and from clocks | [A former holder or the next one could still lift it](388-a-vote-knows-its-account.md) |
| Read a vote's event only if the name's history shows a move | [The history forgot a holder who had never signed in](bugs/use-block-vanishes-when-its-name-is-given-out-again.md) |
| After a restore, doubt the names that the backup cannot explain | [Each doubt had a next exception](515-a-backup-is-whole-and-belongs-to-one-trunk.md) |

## The rule

Record who acted when they act, and do not work it out later. Where the record is missing, choose the answer that lands less:

- Two names count as one person unless the cluster knows better. An administrator settles that with `token bind`.
- A block without an account [holds for every account that may have cast it](406-a-vote-without-an-account-may-have-several.md).
- After a restore, [the approvals of open drafts lapse](515-a-backup-is-whole-and-belongs-to-one-trunk.md).

## What it costs

Each such event grows by up to 45 bytes, and judging a draft that has had a block reads all its events. Where tokens and sign-ins are mixed, an administrator must bind names.
