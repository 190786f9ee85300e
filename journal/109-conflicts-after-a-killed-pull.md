# 109. The search for the conflicts after a killed pull in a mount

**Today.** The cause has not been found, and nothing was changed for it. The fault was seen once, and 1,319 further kills have not repeated it.

## The problem

In one run of the independent check at commit b393457, a mount ran `drop` twice, `revert --all`, and a `pull` that was killed. The next `pull` reported conflicts, although there was no local work. The run's record was not available for this search.

## What the code allows

A resumed plan notes a conflict without a local edit in only three ways.

| Way | What it needs | Finding |
|---|---|---|
| `recover_progress` marks a path as perhaps undone | A changed path that is touched, has no step, and does not show the new version | Without an edit, a move of the base touches further paths only by removing a folder that the upper layer has too. Those paths are deletions, which already show the new version |
| The slots are not trusted, so every step is uncertain | A plan with steps, and neither marker in `.trunkline/staged` | One rename turns the first marker into the second, and the folder is cleared only after the plan has left the state |
| A slot holds something other than the old file | A write during the swap, or a swap that the mount made only in part | This needs the node cache to die, and 93 kills are too few to rule it out |

## Wrong guesses

- Pinning a deleted file seemed to copy up its whole folder, which would touch files that have no step. It does not, because a path under a whiteout does not count as in the base. Killing such a pull at each system call left no conflict.
- The node cache goes on with a killed command's pins and move. But a late pin changes nothing that is visible, and the next move waits for the earlier one.

## Kills

All runs used the release build of b393457 and one long-lived mount. Each round committed up to two random changes, dropped them, ran `revert --all`, and let a colleague land up to three changes.
The changes wrote, deleted and moved files, symlinks and folders among 39 paths, so that files and folders often replaced each other. After one or two killed pulls, a last pull had to succeed, list no change, and give the colleague's files.

| Killed | When | Kills | Failures |
|---|---|---|---|
| The command | Just before a random one of its first eight calls of each of ten kinds | 788 | 0 |
| The command | At a random moment in its first 60 ms | 438 | 0 |
| The command or the node cache | At a random moment, or before a random call of the node cache | 93 | 0 |

Four more runs of the last kind gave no result. Three hung, and the one that was inspected was waiting for `strace` to let go of a dead node cache. In the fourth, the script could not enter the dead mount.

## What to try next

Kill the node cache inside an exchange of two files, and use changes of a thousand files, as the check does. If the fault shows again, keep `.trunkline/state`: each conflict's `open_while` narrows down which way made it.
