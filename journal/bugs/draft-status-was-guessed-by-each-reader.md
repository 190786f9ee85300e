# Lists and commands each guessed a draft's status

**How it showed.** `draft list` said "ready" for a draft that conflicted with the trunk, or whose parent was abandoned. Lapsed approvals, and those of people who own nothing, got a green tick.
"Waiting for your review" listed a draft that you had just blocked, missed it once your block was its only obstacle, and missed older drafts behind 100 that you had approved.
`submit --follow` reported a conflict after a minute, with exit code 1. `show` hid overrides, approvals and checks.

**Cause.** The server gave readers raw votes and only a part of the needs, and each reader filled the gap by itself. `--follow` waited for the leader to cancel the submit, and then had only a sentence to report.

**Fix.** A list now has the same needs as the draft's own page. The policy says what each approval is worth, and the replica selects the drafts that wait for a reviewer.
`--follow` sees the need of a rebase in its next poll, and asks for the refusal that a new submit gets.

**Cost.** A page of open drafts now reads each one's stack and looks for its conflicts, within the same bound on a page's work. The leader still takes up to a minute to cancel the submit itself.
`show` asks a quorum for the draft, and gives up with a warning after 5 s.

**Tests.** The four in `crates/cli/tests/e2e/review/outcomes.rs`.
