# A rebase kept an approval although the trunk had put another function beneath the edited decorator (open)

Tier 1. Cases: `draft-rebase-keeps-an-approval-above-another-function`.

**How it showed.** An approved draft removed `@login`, the second of three decorators of a help page. Another approved land put an admin page beneath those decorators. A rebase kept the approval, and the admin page lost its login.

**Cause.** The merge compares the text [up to the nearest unique line](bug-draft-rebase-follows-a-line-into-another-function.md) on each side of an edit, and [the headers above it](bug-draft-rebase-keeps-an-approval-under-a-new-header.md). If the edited line is itself part of a header, nothing compares the rest of that header beyond the next unique line.

**Attempt.** None yet.

**A fix to try.** If an edit ends in a run of equally indented lines that leads up to a deeper line, the rest of that run must be equal in both bases. A scan from each edit would take quadratic time in a long flat file, so each run must be read only once. The rule would also refuse some merges of plain statements above an `if`, and those should be counted on real history.
