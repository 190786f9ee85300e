# A reattached mount conflicted in a file that nobody else had changed

Tier 2. Case: `use-reattached-mount-conflicts-with-an-unchanged-file`.

**Found by** an independent test of a week's ordinary work.

**How it showed.** `status` had listed an edit. After a restore that lost the base, `pull --reattach` put markers into that file.

**Cause.** Only operations recorded the version that an edit was made to, and `status` is no operation.

**Fix.** `status` in a mount notes those versions in a file of its own.

**Cost.** `status` writes that file when it sees a new edit.

**Test.** `a_reattached_mount_merges_an_edit_that_only_status_has_seen` in `crates/cli/tests/e2e/working_copy/landed.rs`.
