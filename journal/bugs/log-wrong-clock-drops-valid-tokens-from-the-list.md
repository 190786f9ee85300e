# A wrong clock dropped valid tokens from the list

**Found by** an independent test of the replicas.

**How it showed.** A follower whose clock was ahead served one `token create`. A valid admin token then left `token list` for good.

**Cause.** Each new record removed those that had expired by its proposer's clock.

**Fix.** From feature level 6 on, nothing is removed. Reading the list skips the expired tokens.

**Cost.** One row stays for each token, as its audit event does. `token revoke --serial` reads them all.

**Test.** `a_new_token_in_the_list_removes_only_those_that_have_expired`.
