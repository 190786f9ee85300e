# Three more hints advised to read a diff that left out the stranger's files

Tier 2. It has no case.

**How it showed.** A stranger had replaced a lower draft and rebased the stack, or had saved the same files on top of a draft of their own. `draft show`, `review` and `check` advised to read the newest version's diff before submitting it. The refusal and the warning of `draft rebase` named only that diff too. It does not show the lower draft, which lands with it.

**Cause.** Each hint had its own words, and only that of `submit` knew of stacks.

**Fix.** One function says what to read, and adds each draft beneath a version that has a parent.

**Test.** `the_advice_to_read_a_newer_version_includes_the_drafts_beneath_it` in `crates/cli/tests/e2e/review/names.rs`. It failed with the binary from before the fix.

**Attempt to break it.** We ran `draft show`, `review`, `draft rebase` and `submit` after a stranger had put a draft beneath the same files. Each advice that named a diff included the drafts beneath it.

**Cost.** None.
