# An unverified address signed in

**Found by** an independent test of identity providers.

**How it showed.** A stranger got `boss@example.com`, although `userinfo` marked it as not verified.

**Cause.** `userinfo` was asked only if the identity token lacked the address.

**Fix.** It is also asked if the token lacks `email_verified`.

**Cost.** One more request for each such sign-in.

**Test.** `an_address_must_be_verified_and_spelt_as_the_policy_has_it`.
