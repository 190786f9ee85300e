# A replay hid a file behind a conflict

Tier 2. [The search for lost work](../../tools/check/lost_work/README.md) found it in seeds 30124, 30213, 30228 and 30395. The tests are in `tests/working_copy/waiting.rs`.

**How it showed.** The user replaced the folder of a conflicted file by a file, or that file by a folder. The new file left the disk at `shelve` and `unshelve`, at `resolve` of another file,
or at an `undo --to` that had to move an ignored file aside. It came back at `pull --continue`, but `status` said "Nothing to commit". In seed 30213, such an `undo --to` gave one file too many.

**Cause.** Commands assumed that a replay on the same base changes nothing. But a replay decides anew which edits wait, and made every edit above or beneath a conflicted path wait.

**Fix.**

- Such an edit begins to wait only if a file is still at the conflicted path.
- The two commands that promise the same files do not replay without need. `undo --to` replays only for an edit that came meanwhile, and `unshelve` only if the base has changed.
- `status` lists the files with waiting edits, even if no pull made the conflict.

An edit at the very path of a waiting edit, such as half of a waiting rename, still joins the wait at the next replay. The two must be merged in order.

**Found beside it.** In seeds 30164 and 30293, `unshelve` carried a colleague's change through the user's rename into a conflict, and the user kept their own side.
That was their choice, but only `pull` said which file the other side came from. `unshelve` now prints "Followed" too.
