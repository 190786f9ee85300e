# A right that was stored as a name outlived its token

**Found by** a review of the design.

**How it showed.** A release owner saved a draft for a branch, and was revoked. Anybody could still submit it. Approvals from before feature level 3 outlived their tokens likewise.

**Cause.** The record kept no token for them.

**Fix.** The record keeps the token of a branch draft's last save, and a backup keeps a voided save void. What was stored without a token is voided by name when a draft is judged.

**Cost.** For those older records, a revocation from before the save or the vote voids it too. It must then be approved again.

**Test.** `a_save_for_a_branch_counts_only_until_its_token_is_revoked_even_after_a_restore` and `an_approval_that_was_stored_without_its_token_is_voided_by_name`.
