# A removed person's waiting submit still landed

This also covers a renewal whose answer came late or was lost, and `use-login-fails-for-good-while-userinfo-is-down`.

**Found by** a review of the threat model, and by independent tests of sign-in.

**How it showed.** A person was disabled at the identity provider, and their token expired. Their waiting submit could still land for a week.
With a provider that replaces its refresh token at each use, one interrupted renewal ended the sign-in. And `login` exited with code 1 while `userinfo` was down.

**Cause.** Only the person's machine held the refresh token. So the leader could not ask the provider, and a lost answer lost the only copy. The retry of `login` met its own used code, which is a final refusal.

**Fix.** [The log keeps each sign-in's newest refresh token](../345-the-log-keeps-sign-ins.md), and the leader asks the provider before such a submit lands. `login` reports a used code as retryable.
A renewed token now counts from the provider's answer, so a slow provider no longer shortens it.

**Cost.** Each renewal is one log entry. While the provider is down, such a submit waits. If the person has no sign-in that is valid or can be renewed, the submit is cancelled.

**Tests.** `the_waiting_submit_of_a_person_whom_the_provider_has_removed_does_not_land`, `a_sign_in_outlasts_a_renewal_whose_answer_is_lost` and `a_login_during_an_outage_of_userinfo_can_be_retried`.
