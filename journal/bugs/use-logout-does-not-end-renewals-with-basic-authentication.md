# `logout` did not end renewals

**Found by** an independent test of identity providers.

**How it showed.** The provider answered 401, and a copy of the sign-in was still renewed.

**Cause.** Only this request put the client's secret into the form.

**Fix.** It uses Basic authentication, as the other two do.

**Cost.** None.

**Test.** `signing_out_ends_renewals_at_a_provider_that_wants_basic_authentication`.
