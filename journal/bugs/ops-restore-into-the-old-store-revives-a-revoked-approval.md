# A restore overlooked later revocations, and the second blob store

Found by an independent test of the operator's tools. Cases: `ops-restore-into-the-old-store-revives-a-revoked-approval`, `ops-restore-ignores-the-second-stores-tombstones`.

**How it showed.** A token was revoked after the last backup, and a draft landed on its approval after a restore into the old blob store. A purged secret was served again, although the restored cluster's second store held its tombstone.

**Cause.** A restore read only the tombstones, and only from the first store.

**Fix.** It reads tombstones and revocations from both stores. The index records the trunk and its newest revocation, so the restore knows which ones came later. Those void the approvals and passed checks of their names on all drafts that have not landed, and `restore` prints the names.

**Cost.** A backup does not know the token behind a vote. So a later revocation of one token voids that name's other approvals too, and one of a token that the cluster does not list voids none. An index that release 0.2.0 wrote, or a run through one of its nodes, records no revocation.

**Test.** `a_restore_heeds_the_later_purges_and_revocations_in_either_reused_store` in `crates/cli/tests/e2e/backup_faults.rs`.
