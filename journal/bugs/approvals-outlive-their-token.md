# Approvals and check results stayed in force after their token was revoked

Tier 2. It has no case.

**How it showed.** The reference admitted it. A draft that a stolen owner's token had approved still landed after `token revoke`.

**Cause.** A draft's record kept only the name of a reviewer or reporter, and nothing compared it with the revocations.

**Fix.** From feature level 3 on, the record also keeps the token behind each approval and each passed check. Reading the record of a draft that has not landed drops those whose token is revoked, and raises the record's revision. The log therefore refuses a submit that was judged before the revocation. Blocks and failed checks stay. A submit asks CI to run a voided check again. Two gaps remain. A vote from before feature level 3 has no recorded token. A restore [revived a voided vote](draft-restore-revives-a-revoked-approval.md), which is fixed.

**Test.** `a_revocation_voids_the_tokens_approvals_and_passed_checks_but_not_its_blocks` in `crates/cli/tests/e2e/review/evidence.rs`. It failed without the fix.

**Attempt to break it.** An independent review found that a check which is requested again [made later backups impossible to restore](a-repeated-check-request-breaks-the-restore.md), which is fixed. `trunkline-faults reviews` found no violation with CI's arguments or with 3,000 submits. Its revoked tokens only submit, as do those of `tools/check`, so neither tests the new rule.

**Cost.** Revoking a token in order to replace it also voids its holder's open approvals and results. A draft's record has a new field, and reading it takes one more lookup for each approval and passed check.
