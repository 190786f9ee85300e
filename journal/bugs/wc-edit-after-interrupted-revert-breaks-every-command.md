# An edit after an interrupted `revert` left every command failing

Tier 3. Cases: `wc-edit-after-interrupted-revert-breaks-every-command`.

**How it showed.** `revert` was killed, and the user edited a file again. Every command then exited 75 with "there is no object".

**Cause.** `revert` plans steps from contents that it never stores, and the merge of a later edit needs them as its ancestor. So do `pull --abort` and the repair after a power cut.

**Fix.** If the cluster answers that it lacks a content of the merge, the user's file stays and becomes a conflict. An unreachable cluster is still an error. This also frees working copies that were stuck already.

**Test.** `an_edit_after_a_killed_revert_is_kept_and_blocks_nothing` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix.

**Attempt to break it.** An independent review killed the revert of a large file, and found `write-during-a-revert-of-a-large-file-blocks-every-command`. By reading, a wrong match on the error's text can only cause a conflict.

**Cost.** That one command needs the cluster.
