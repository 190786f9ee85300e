# Moving a mount guessed afterwards what the mount had shown

Tier 1. Cases: `wc-pull-abort-in-a-mount-deletes-committed-files`, `wc-pull-in-a-mount-undoes-an-edit-after-a-draft-has-landed`.

**How it showed.** After a draft had landed, `pull --abort` in a mount left its files deleted, and the next `land -m` deleted them from the trunk. In the other case, `pull` put back a line that the user had removed.

**Cause.** After the mount had moved, the plan inferred from the touched paths whether a file was the user's or the new base's. A leftover folder made an untouched file count as touched. An edit that equalled the new base counted as untouched.

**Fix.** Before the move is saved, the mount pins each changed path that has a step. Every step then finds what it would find in a checkout, and the inference is gone. A pin of an absent path hides only that path, so following a renamed folder does not fetch the folder's other files.

**Test.** `an_abort_brings_back_the_files_of_a_draft_that_has_landed` and `an_edit_that_equals_the_new_base_survives_a_pull` in `crates/cli/tests/e2e/working_copy/pulling.rs`. They failed without the fix.

**Attempt to break it.** An independent review read the fix, ran the randomized tests with about 200 new seeds, and found nothing.

**Cost.** A pull that meets local work in a mount makes one more request to the node cache, with one sync.
