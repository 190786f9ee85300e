# 54. One lock for everything that touches a working copy

## What holds today

Whoever creates, changes, mounts over or removes a working copy holds an `flock` on its state folder. `release` begins a removal by
atomically renaming `state` to `released` while it holds that lock. Without `--force`, the command itself looks for unlanded work and makes
that rename. The node cache cannot take the lock inside a FUSE mount that it serves, so a forced release stops the mount instead.
The rule is written down in the working-copy crate, beside `WorkingCopyLock`.

## The problem

At 914f062 only the commands that open a working copy took the lock. `release` ran in the node cache and took none. Testing from
outside found that `release --force`, 10 ms after `land -m` in a checkout of 4,000 files, made the land delete 32 to 720 files in 7 of
10 tries. `release` beside `commit` destroyed the commit in 11 of 30 tries.

Listing every action that can run beside another showed five more gaps:

| Gap | What happens now |
|---|---|
| A command in a mount asked the node cache to "mount" its folder, which made a new mount if the folder had just been released | Commands ask to *remount*, which never creates |
| After the node cache died, `checkout` and `mount` cleared the folder with a forced release, whatever had been done there since | The next command that claims the folder clears an abandoned checkout. Nothing is released by force |
| The clean-up of a cancelled checkout ran beside the retry | A checkout holds the lock until it is finished or undone, and the retry waits |
| `checkout --resume` and `release` of the same unmounted overlay ran at once | Both lock the folder beneath the mount |
| A forced release removed an inner working copy under a running `land` there | After each scan, a command checks that no folder above it is being released |

## Who decides that a release is safe

| Option | Verdict |
|---|---|
| The node cache locks, checks and removes | It cannot do so inside a mount that it serves: if it is killed there, it waits forever for its own reply. It also lacks the user's global ignore rules, and a landed `.gitignore` of 14 MB had crashed the node cache |
| The command holds the lock while the node cache removes | After Ctrl-C the lock is gone and the removal goes on |
| The command passes its locked descriptor to the node cache | The node cache would then hold a file in its own mount |
| **The command checks and renames under the lock, and the node cache removes only what is marked** | Chosen. No kill can separate the check from the decision |

The removal itself has since moved into the command too, and the node cache only unmounts. The rename still matters, because the
command can be killed half way.

None of the rejected options was built. The chosen one has a cost: if the command is killed just after the rename, the files are all
still there, but the folder is no working copy any more. Every command then says so, and `release` finishes the removal.

Mounting over a path makes the path lead to a different folder, which has a different lock. After taking the lock, a process therefore checks that the path
still leads to the locked folder, and starts over if not.

## A pulled ignore rule that hides a new file

A pulled `.gitignore` can hide a file that the user has written and not yet committed, and `release` then removed it. Tracking such files
automatically would land the build output that the new rule was written to keep out. So they stay ignored, but `pull` and `status` name them and
`release` refuses until the user has decided. A sparse checkout is also affected by the ignore files in the folders above its paths, so `pull` now always asks for
those files too. The cost of that was not measured.

## A very large new file

`land -m` had landed a core dump of 200 MB. A plain size limit would also stop someone who adds an asset of 300 MiB on purpose.
So a new file of over 100 MiB is refused only if the commit also holds other changes and the command does not name the file.

A review tightened this. Naming the file's folder no longer counts as naming the file. If the large file is the only change, it is now refused when standard input is a
terminal. A script gets a warning instead. The review also found that honouring Git's global ignore file had made `release` delete files such as `.env`,
which it had kept before. `release` now refuses to remove a working copy that holds a `.git` folder, or files that only the global rules hide.

## The random test, and a first version that proved nothing

The first version used working copies of 50 files, and only killed processes. It passed 10,002 rounds, and it also passed 3,000 rounds against
914f062. The race never occurred, because removing 50 files takes less time than a land needs to scan, save its state and send. Four changes made it fail against 914f062: one plain
checkout in ten holds 3,000 more files; pairs of a release and a commit or land are chosen more often; processes are also paused, which stretches
the gap between two steps; and the folder must be gone after a release. The report (`b393457:reports/working-copy-races.md`) has both runs.

The test found no failure in the new code. Its error messages did show that a stopped mount still tried to carry out `fsync`, which now fails
like every other operation.
