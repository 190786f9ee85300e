# The advice of a stopped pull made a user overwrite edits of a tracked file

Tier 1. It has no case.

**How it showed.** A user resolved a conflict by deleting the file, and edited a tracked file. `pull --continue` refused, and advised to move that file out of the working copy and back. The pull then wrote a later commit's edit, or an uncommitted edit that it had set aside, to that path, and reported a conflict with the deletion. Moving the file back overwrote that edit, and `land -m` landed the file without it. No release had this bug.

**Cause.** The advice was written when the refusal listed only new files. [A later fix](wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md) made it list tracked files too.

**Fix.** The refusal now advises to give the conflicted file its old name back, or to restore it with `revert`, and to rename or delete it after the pull. It advises to move only new files away.

**Test.** `the_advice_for_a_deleted_conflicted_file_keeps_all_edits_of_a_tracked_file` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs` checks the advice and follows it. It failed with the program from before the fix.

**Attempt to break it.** We followed the advice with the real program in a plain checkout, up to the end of the pull or its next conflict. In each of seven variants, a later commit and a set-aside edit waited to change a tracked file. The user deleted the conflicted file, moved it over the tracked file, or rewrote and renamed it, and then gave it its name back or ran `revert`. No later or set-aside edit was lost. Where the user gave back the name of a file that had replaced the tracked one, the pull reported a conflict in the tracked file.

The last step of the advice could still do harm. After the pull, the tracked file held the set-aside edit, so renaming the conflicted file over it again would have overwritten that edit. The refusal now also says that the pull may bring later edits to the listed paths, and advises `mv -i` and a merge by hand.

**Cost.** The user deletes the file a second time, after the pull.
