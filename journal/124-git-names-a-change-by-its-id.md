# Git names a change by its id

## What holds today

A commit that is pushed for review continues a draft only through Jujutsu's change id, a `Change-Id:` line, or `-o replace=VERSION`. A commit without an id used to get a draft of its own, and [is now refused](510-only-a-change-id-names-a-change.md).
`trunkline git-hook` installs a hook that writes the line.

## The problem

The gateway matched commits to drafts by author, date and subject, then by shared files, and then by overlapping lines. [Two bugs](bugs/git-amends-were-guessed.md) remained, and they pulled in opposite directions.

## Options

| Option | Verdict |
|---|---|
| Refuse a commit without an id, as Gerrit does | The first push of every user and every script would fail. An extra draft loses nothing |
| Serve the hook from the gateway | The user needs `curl` with the cluster's certificate authority, and runs a program from the network. A command needs neither, and Gerrit's hook works too |
| Pair several `-o replace` options with the commits in order | That is a guess again once a commit is inserted. The option names the draft of the last commit only |
| Let `Change-Id:` hold a draft's id | Chosen as well. A user who pushed without the hook, or before the upgrade, keeps each draft of a stack by adding one line |

Only ids in the gateway's own form of 20 hexadecimal digits are read that way, so that a short `Change-Id:` cannot meet an unrelated draft. Two commits of one push with the same id are refused.
The formula for the draft of a `Change-Id:` is unchanged, so those drafts survive the upgrade.
