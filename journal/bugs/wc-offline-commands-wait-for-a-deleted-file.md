# Without the cluster, `status` and `commit` waited for a deleted file

Tier 3. Cases: `wc-offline-commands-wait-for-a-deleted-file`.

**How it showed.** One file was added, and another that was not cached was deleted. With the cluster silent, `status` took 5 s and `commit` took 9 s. Both then gave the right answer.

**Cause.** The added file may be the deleted one, renamed and edited. Only the deleted file's content can tell, and a silent cluster looks like a slow one until the wait is over.

**In release 0.1.0.** No fix was built. A shorter wait would make `commit` miss real renames over a slow link or at a busy cluster, and a landed commit cannot get its rename later. That would trade a delay for a lasting gap in `log` and `blame`, and for needless conflicts. Fetching each file when it is deleted does not help a user who deletes it offline, and makes `rm -r` fetch a whole folder. The commit could be made at once, and its renames be found by the next `land`, `pull` or `draft save`. But that would rewrite a commit after the user has seen it, in the code that decides what has been saved and what has landed. A mistake there would cost more than this wait.

**Attempt to break it.** There is no fix to break. A rename with an edit was committed with the cluster silent, so it was recorded as a deletion and an addition. A colleague then edited the old file. `land` was refused, and `pull` reported a conflict and kept both versions. So the missed rename lost no edit.

**Cost.** None.

**Fixed with [the working copy of snapshots](../164-a-working-copy-of-snapshots.md).** A command waits at most 2.5 s, and only once. A commit that could not read the deleted file says so, and the next `land`, `pull` or `draft save` seeks its renames before anything is sent. The test is `an_edited_rename_that_was_committed_offline_is_recorded_before_it_lands`.
