# A copy of a mount brought deleted files back

Tier 1. Case: `wc-copy-of-a-mount-brings-deleted-files-back`.

**Found by** an independent test of working copies.

**How it showed.** `land` in a `cp -a` of a mount added a renamed file again under its old name.

**Cause.** A mount hides its list of deleted files, so the copy lacked that list and passed for a new mount.

**Fix.** The state folder of a mount has a marker. A folder with that marker or with operations, but without the private folder, is refused.

**Cost.** Commits in such a copy are out of reach, though its files are whole.

**Test.** `a_copy_of_a_running_mount_is_refused` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.
