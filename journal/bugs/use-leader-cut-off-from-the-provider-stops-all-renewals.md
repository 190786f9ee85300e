# A leader that could not reach the provider stopped all renewals

**Tier** 2. **Found by** an independent test of the fixes to rights and sign-in.

**How it showed.** Only the leader's machine had lost its way to the identity provider. No sign-in was renewed for as long as it led.

**Cause.** An earlier fix made [all renewals take turns at the leader](../375-renewals-take-turns-at-the-leader.md), which also sent each request itself.

**Fix.** The leader keeps the turn, and sends the refresh token through a replica that has just reached the provider. Giving up the lead was not built, because an outage of the provider would then disturb lands.

**Cost.** While the provider is down for all replicas, each renewal fails up to 4 s later.

**Test.** `a_leader_that_cannot_reach_the_provider_renews_through_another_replica`.
