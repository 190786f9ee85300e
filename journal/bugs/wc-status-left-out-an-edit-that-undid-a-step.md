# `status` left out an edit that undid a step of a blocked plan

Tier 2. It has no case.

**How it showed.** A pull was killed after it had changed some files, and a read-only folder kept it from finishing. The user put an updated file back to its old content. `status` printed "Nothing to commit." The same happened if the user restored a file that the pull had deleted, or removed one that it had added. The edit was kept, and showed once the pull had finished.

**Cause.** The commands that only read took every file with a step's old version for one that still waited for that step.

**Fix.** A file counts as waiting only if the plan's slots are intact and show that its step has not been made. Otherwise the commands refuse, as they do for [other local work beside a plan](wc-status-and-diff-were-wrong-beside-an-unfinished-plan.md).

**Test.** `status_does_not_leave_out_an_edit_that_undoes_a_step_of_a_blocked_plan` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed with the program from before the fix. All three kinds of edit were also run by hand, in a plain and in an overlay checkout, before and after the fix.

**Attempt to break it.** A second reader ran twelve variants beside a half-made pull and a read-only folder. Each ran in a plain checkout, in an overlay, and in a mount both with and without steps for the edited files. The variants undid an update in place or by a rename, a deletion, an addition, a change of mode and a symlink's new target. In all of those, `status` and `diff` refused or listed the edit, and the edit was there once the pull had finished. They still worked if there was no edit, or if the user had put the pulled content back.

Two variants also removed `.trunkline/staged` or its file `intact` by hand. Nothing then records that a step was made, so the next command makes it again. An edit that had exactly restored the old base's content was replaced with the trunk's new version, without a conflict. `status` then rightly listed nothing.

**Cost.** In that state the user cannot run `status` or `diff` until the obstacle has gone. Beside a blocked plan, each such command reads the slots once more.
