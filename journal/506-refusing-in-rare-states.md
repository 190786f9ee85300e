# 506. A working copy refuses in rare states, instead of repairing them

**Today.** No command changes a commit whose land is unanswered until the cluster has confirmed the withdrawal. On a lost base nothing is merged: a changed file conflicts, unless the head has the very version that was changed.

## An unanswered land

A request can outlive its command in a proxy or a paused node, and land a secret that the user has since amended out.

| Attempt | What was wrong |
|---|---|
| [Withdraw at the next `pull` or `land`](300-withdrawn-work.md) | The request could arrive in between |
| [Withdraw at once, and warn if that fails](335-withdrawing-at-once.md) | Offline, the secret could still land at any later time |
| [Let each copy expire after 7 s](395-a-land-that-expires.md) | It relied on the user's clock |
| [Ask a replica for the time first](425-a-lands-window-goes-by-a-replicas-clock.md) | It relied on the replicas' clocks, against the promise that no answer depends on a clock. Every land paid a round trip |

All four kept the offline amendment, which almost nobody needs: the land must have been cut short, and the cluster must still be away. Refusing it needs no clock, because the log keeps a withdrawal for ever.

A token that may not land cannot withdraw either. That used to be a warning, so that the stack would not freeze. It is now a refusal too, since the delayed request carries the earlier token. The user can still edit files and add commits.

A stored land from before withdrawals has no secret id, and would have frozen its stack for good. It gets a new id when it is loaded. That is safe because the cluster refuses the programs that sent it.
Replicas still check a window and state their time, because a command of 0.3.0 amends offline and relies on both.

## A lost base

After a restore, the trunk cannot say what has happened to a file since a base that it lacks. The replay searched the new history for each file's last version, compared deleted files with added ones to guess [lost renames](bugs/wc-reattach-drops-a-deletion-of-a-file-whose-rename-was-lost.md),
had `status` record the ancestors of a mount's edits, and read the log for [files that had landed from here](bugs/wc-reattached-mount-brings-back-a-deleted-file.md). A clean merge also [dropped a lost land's lines](bugs/use-reattach-drops-a-lost-land-from-an-edited-file.md), which needed further copies.

| Option | Verdict, by reasoning |
|---|---|
| Every changed file conflicts | Simplest. But a user who faces fifty needless conflicts runs `resolve .`, and overwrites the one file that really differs |
| A file conflicts unless the head has the version that was changed | Chosen. It compares two content ids, and guesses nothing |

A conflict shows both whole files, so the lines of a lost land stay in the user's side. Shelves get the same replay at once, since their numbers mean nothing on the new trunk.
Two steps stay because they prevent a loss: commits that have landed on the new trunk leave the stack, and a content that the work has only moved is stored while a cache still has it.

It costs more conflicts after a disaster. In a mount, a new file that no operation has recorded stays hidden until the user tracks it, even if `status` had shown it.
