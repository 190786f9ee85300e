# Revoking `CREATOR/NAME` ended nothing

**Found by** an independent test of drafts and policies.

**How it showed.** `token revoke team/bot` succeeded, but the token landed and its approval counted.

**Cause.** Revocations compared only the name in the grant.

**Fix.** They also compare the name that reviews show. The valid tokens are revoked by serial as well, for nodes of 0.2.0.

**Cost.** One more audit event for each such token.

**Test.** `a_delegated_token_is_revoked_by_the_name_that_reviews_show`.
