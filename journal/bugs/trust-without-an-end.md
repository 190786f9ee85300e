# Keys and waiting submits were trusted without an end

**Found by** a review of the faults that the journal admits.

**How it showed.** A waiting submit landed however long ago its person's account was removed. A withdrawn key was trusted for as long as its issuer was down.

**Cause.** Neither had a bound.

**Fix.** Keys are trusted for an hour after they were fetched. A waiting submit ends a week after the sign-in's token. Asking the provider at the land would use up the refresh token on the person's machine.

**Cost.** Exchanges stop after an hour's outage. A submit that has waited for a week must be sent again. Within that week, only `token revoke` stops it.

**Test.** `keys_that_cannot_be_fetched_again_are_trusted_only_for_a_while` and `a_waiting_submit_outlasts_only_a_sign_in_and_only_by_a_week`.
