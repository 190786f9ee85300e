# After a restore, a revocation missed the results of tokens that a limited administrator had created

Tier 2. It has no case.

**How it showed.** The admin token `lead`, which has paths, created the token `ci`, and that token passed a check. After a restore, neither `token revoke ci` nor `token revoke lead` voided the result.

**Cause.** [A restore recorded the result](a-revocation-misses-restored-approvals.md) under the actor's name, `lead/ci`, which is the name of neither token.

**Fix.** A restore records such a vote or result under the token's name and its issuer's name too.

**Test.** `a_restored_result_of_an_issued_token_is_voided_by_revoking_its_name_or_its_issuer` in `crates/cli/tests/e2e/review/evidence.rs`, which failed against a binary without the fix.

**Attempt to break it.** An independent review read the fix and ran its test, and found no result that stays. A token that a full administrator has named `lead/ci` and created with `--for lead` looks the same, so revoking `ci` or `lead` voids its restored results too.

**Cost.** None.
