# Half of an approved change could land alone

Tier 1. Cases: `draft-approval-stays-when-files-are-dropped`.

**How it showed.** An approved draft moved a login check from one file to another. The half that only deleted the check landed on that approval, once after a save and once after two rebases.

**Cause.** Approvals were carried forward path by path, so a path that left the draft lapsed nothing.

**Fix.** A save that leaves out a path lapses the approvals of all paths. When a rebase drops a path, the other paths keep only the approvals that covered the dropped path, and keep none if an amended parent caused the drop. So a path that the trunk itself has made still costs no approval.

**Test.** `an_approval_lapses_when_the_author_gets_rid_of_one_of_the_approved_files` in `crates/cli/tests/e2e/review/evidence.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the ways in which a save or a rebase can lose a path, and found none that keeps an approval wrongly.

**Cost.** Removing a file from a draft needs new approvals of the rest.
