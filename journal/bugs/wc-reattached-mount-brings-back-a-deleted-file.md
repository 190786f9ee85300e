# A reattached mount brought back a deleted file

Tier 1. Case: `wc-reattached-mount-brings-back-a-deleted-file`.

**Found by** an independent test of the clients after a restore.

**How it showed.** A mount without local work landed a file that the trunk had deleted.

**Cause.** A landed file can stay in the upper layer. Without the lost base, it looks like a new file.

**Fix.** A file that the operation log shows as landed moves to `displaced`. Any other new file that no operation has seen becomes a conflict. That also covers a file whose ignore rule was lost.

**Cost.** The user must confirm with `resolve` the files that they have added since the last operation.

**Test.** `a_reattached_mount_does_not_add_a_landed_file_that_has_been_deleted` in `crates/cli/tests/e2e/working_copy/restored.rs`.
