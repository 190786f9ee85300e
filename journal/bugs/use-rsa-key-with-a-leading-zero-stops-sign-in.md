# Small oddities of a provider stopped every sign-in

This also covers `use-expires-in-as-text-stops-sign-in`, `use-login-blames-the-account-for-one-failed-request`.

**Found by** an independent test of faults that users of other systems have reported.

**How it showed.** A modulus with a leading zero or padded Base64, a key without `kid`, and `expires_in` as text each failed with a misleading message. One 503 from `userinfo` was blamed on the account.

**Cause.** The libraries are strict. A retry after the 503 sent the used code again.

**Fix.** Keys are normalised, and unused fields are dropped. The replica asks `userinfo` three times, and a used code is named as such.

**Cost.** If `userinfo` fails for over a second, `login` still exits with 1 and not 75.

**Test.** `odd_forms_of_keys_and_numbers_and_one_failed_request_stop_no_sign_in`.
