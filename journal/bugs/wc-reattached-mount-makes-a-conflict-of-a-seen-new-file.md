# A reattached mount made a conflict of a new file that `status` had seen

Tier 4, and new since 0.2.0. An independent test of the clients found it.

**How it showed.** After a restore, `pull --reattach` in a mount asked the user to confirm a new file.

**Cause.** [Each new file that no operation has seen is in doubt](wc-reattached-mount-brings-back-a-deleted-file.md), and `status` noted only edited files.

**Fix.** `status` also notes that a file is new. The independent check no longer allows that conflict.

**Cost.** None.

**Test.** `a_reattached_mount_keeps_a_new_file_that_status_has_seen` in `crates/cli/tests/e2e/working_copy/restored.rs`.
