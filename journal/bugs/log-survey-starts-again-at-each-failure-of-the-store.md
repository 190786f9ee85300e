# With a flaky blob store, a restarted replica stayed behind the guard for over 30 s

Tier 3.

**How it showed.** Of 5,000 seeds with regions, 8003264 and 8004061 got stuck. One of two stores failed most requests, and the election needed a replica that had restarted.

**Cause.** A survey reads the record twice, checks the stores' partners and voids the tickets. Any failure began all of that again, and all steps seldom succeeded in a row.

**Fix.** Each step is repeated by itself for up to 10 s. Their order is unchanged.

**Test.** `replicas_start_together_although_one_of_two_stores_fails_most_requests`. Both seeds pass.
