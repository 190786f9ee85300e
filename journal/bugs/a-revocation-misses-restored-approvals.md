# After a restore, a revocation left the restored approvals in force

Tier 2. It has no case.

**How it showed.** An owner's token was stolen and approved a draft. The cluster was restored, and the operator revoked the owner's name. The approval still counted.

**Cause.** A revocation finds approvals by the token that is recorded with each, and a restore recorded none.

**Fix.** A restore records each approval and passed check under its name's serial 0, which every revocation of that name covers.

**Test.** `a_revocation_after_a_restore_voids_the_restored_approvals_of_that_name` in `crates/cli/tests/e2e/review/evidence.rs`, which failed against a binary without the fix.

**Attempt to break it.** An independent review ran it with tokens that a limited administrator had created. [Their results stayed in force](a-revocation-misses-restored-results-of-issued-tokens.md), which is fixed.

**Cost.** A restored state differs from the one that an older program builds, so all first replicas must be bootstrapped by one version. A cluster that was restored before the fix keeps the gap for its restored votes.
