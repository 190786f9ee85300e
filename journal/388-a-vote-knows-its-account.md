# 388. A vote knows its account

## What holds today

From feature level 6, the event of each vote, result and save records the token's serial, and the account that had the name at that point of the log. A block belongs to that account. It holds under the account's present name until the same account or the same token votes again.

## The problem

Votes held only names, and `token bind` moves names. Two fixes had guessed a vote's person from the name's history and from clocks. Each left a way [for a former holder](bugs/use-former-holder-lifts-the-block-of-an-older-token.md) or [for the next holder](bugs/use-next-holder-of-a-name-lifts-a-renamed-owners-block.md) to lift an owner's block.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Never give a name out twice | A mistyped binding could not be corrected, and a person with a new account would lose their name |
| Rewrite the votes at each rename | One log entry would have to visit every open draft |
| Keep one vote for each account in the record | Lists, revocations and backups all rely on one vote for each name |
| Record the account in the event, and read the events if a blocker's name has moved | Chosen. Backups copy events with any token, so a restore needs nothing more |

[Entry 286](286-approvals-from-another-person.md) rejected accounts in votes, because existing votes lack them. That holds for approvals, which must follow a later binding too. For a block, the name's history is now only the fallback: a vote without an account belongs to whoever had the name at its time, or got it next.

The first version lost a block in a restore. A backup lists every vote of a name as void once that name's newest approval is revoked, and the restore dropped the block with them.

## What it costs

Each such event grows by up to 45 bytes. A read token can see the serials, and a hash of each account.
