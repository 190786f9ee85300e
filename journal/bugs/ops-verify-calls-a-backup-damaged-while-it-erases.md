# A check took the deletions of a running backup for damage

Found by an independent test of the operator's tools. Case: `ops-verify-calls-a-backup-damaged-while-it-erases`.

**How it showed.** `verify --backup` exited 1 with "there is damage" while a run of `backup` erased a purged content.

**Cause.** The check read the tombstones and the week once, at its start. So did a restore.

**Fix.** If an object is missing, both read the tombstones and the index again. The check then passes over a purged or expired content. The restore has written its tombstones by then, so it exits 75.

**Cost.** None.

**Test.** `what_an_update_erases_meanwhile_is_no_damage_to_a_check_or_a_restore` in `crates/cli/tests/e2e/backup_faults.rs`.
