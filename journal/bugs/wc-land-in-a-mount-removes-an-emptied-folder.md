# A land in a mount removed the folder that the user had emptied

Tier 3. Cases: `wc-land-in-a-mount-removes-an-emptied-folder`.

**How it showed.** The user deleted a folder's last file and landed that. Writing a new file into the folder then failed with "No such file or directory".

**Cause.** After a move, the plan removed the empty folders above every file that the trunk had deleted, including the user's own landed deletions.

**Fix.** That removal now covers only the deletions that have no step. A step removes a folder only if it removes a file from it, as in a checkout.

**Test.** `a_land_keeps_the_folder_that_it_has_emptied_and_a_pull_does_not` in `crates/cli/tests/e2e/working_copy/pulling.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
