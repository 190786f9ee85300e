# `status` and `diff` gave wrong answers beside a plan that could not be finished

Tier 2. It has no case.

**How it showed.** A pull in a mount was killed before the mount had moved, and the cluster fell silent. For a file that both the user and the trunk had changed, `diff` and `diff --stack` exited 0 with a patch that undid the trunk's change. After a killed `pull --abort`, `status` left out an uncommitted edit that the abort had yet to bring back. Commit ad0f2c6e left out that edit too, in a checkout with a read-only folder.

**Cause.** The commands that only read compared the files with the new tip, although the plan had not yet merged or restored them. They allowed only for a waiting file without local work.

**Fix.** They go on only if each step of the plan has been made, or merely updates a file without local work. They also refuse if a mount's move is unfinished and a file that it changes has been touched since the plan was saved. That edit may have started from either base. The refusal is the error that blocks the plan. A conflict whose markers are not written yet falls under the same rule, so its own handling has gone.

**Test.** `a_file_that_waits_for_a_merge_does_not_seem_to_undo_the_trunks_change`, `status_does_not_leave_out_an_edit_that_a_killed_abort_has_yet_to_bring_back` and `diff_does_not_undo_the_trunks_change_while_an_obstacle_keeps_a_merge_from_being_written` in `crates/cli/tests/e2e/working_copy/plans.rs`. All three failed with the program of commit 0a2af650. On a busy machine, `diff` once exited 0 in the first. The likely cause is that a node still answered just after SIGSTOP, so the tests now wait until every thread has stopped. A second reader measured this on a busy machine: a cache answered 16 of 197 requests that were sent just after SIGSTOP, and none of 183 after that wait. Cached contents cannot finish the plan, because a mount asks the cluster for the new base before each move.

**Attempt to break it.** Ran a half-made pull behind a read-only folder, in a plain and in an overlay checkout. A new edit to an updated file was refused. `status` [left out an edit that exactly undid a step](wc-status-left-out-an-edit-that-undid-a-step.md), which is fixed.

**Cost.** In those states the user [cannot run `status` or `diff`](wc-unfinished-merge-blocks-status.md) until the obstacle has gone or the cluster answers.
