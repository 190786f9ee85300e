# A pull after a restore invented a commit that undid a land

Tier 1. Case: `wc-pull-after-a-restore-invents-a-commit-that-undoes-a-land`.

**Found by** an independent test of the clients after a restore.

**How it showed.** A lost fix landed again, and the user's draft landed after it. `pull` kept a commit that removed the fix.

**Cause.** An earlier pull had merged the lost land into the record of what was saved. The commit lacked those lines after the reattach, which passed for an amendment.

**Fix.** A reattach from a lost base keeps that record only if it has the very files of the saved version.

**Cost.** `status` may call such a commit changed until it is saved again.

**Test.** `a_lost_land_that_was_merged_into_a_saved_commit_is_not_undone_when_it_lands_again` in `crates/cli/tests/e2e/working_copy/restored.rs`.
