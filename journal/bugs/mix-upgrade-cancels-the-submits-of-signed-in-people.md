# An upgrade cancelled the submits of people who had signed in

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** A submit that waited since release 0.2.0 was cancelled as expired, although its token was good and the provider was never asked.

**Cause.** That release stored neither the token's expiry nor the sign-in. Both gaps were taken for a refusal.

**Fix.** After the upgrade, the log records until when an earlier token can be good. Until then such a submit lands. Afterwards it waits for its person's next renewal or sign-in, for a week at most.

**Cost.** For one lifetime after the upgrade, such a submit lands even if the provider has removed its person, as it did under 0.2.0.

**Test.** `a_submit_from_before_an_upgrade_lands_while_its_token_can_be_good` and `a_submit_from_before_an_upgrade_later_waits_for_its_persons_next_command`.
