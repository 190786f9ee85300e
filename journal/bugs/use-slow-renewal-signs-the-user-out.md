# A renewal at a bad moment ended a sign-in, or stopped offline work

This also covers `use-read-only-home-signs-the-user-out`, `use-expired-sign-in-stops-offline-work`.

**Found by** an independent test of sign-in and tokens.

**How it showed.** One answer after 4 s, or one command with a read-only home folder, signed the user out. Offline, `diff` failed once the token had expired.

**Cause.** The new refresh token was dropped after 3 s, or could not be written. Commands renewed before they knew that they needed the cluster.

**Fix.** A request that cannot be repeated gets 20 s. The room for the new file is reserved first. A token is renewed only for a request.

**Cost.** While a provider hangs, one command in five minutes waits for 20 s instead of 3 s. A later answer is still lost.

**Test.** `a_sign_in_outlasts_a_slow_renewal_an_unwritable_home_and_a_time_offline`.
