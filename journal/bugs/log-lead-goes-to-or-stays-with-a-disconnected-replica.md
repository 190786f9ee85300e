# The lead stayed with a replica that could not use it, or went to one

Tier 3. Cases: `log-leader-that-loses-large-packets-keeps-the-lead`, `log-lead-stays-in-a-region-that-nobody-can-call`, `log-preferred-replica-that-cannot-call-causes-elections`.

**Who found it.** An independent test of the core with firewalls. The fault with the blob store was suspected from the code.

**How it showed.** A leader with a wrong MTU took no land. The lead passed for ever between two replicas that the others could not call. A preferred replica that could not call its peers caused an election every 12 s. A leader whose contents the blob store refused stayed if the store took its probe.

**Cause.** Only small messages tested the leader's network, and nothing tested the heir's. Any new leader counted as a hand-over's success, which reset the back-off. The store's probe overruled the real puts.

**Fix and cost.** See [entry 355](../355-one-test-for-leaders-and-heirs.md).

**Test.** `a_leader_whose_large_packets_are_lost_is_replaced`, `the_lead_leaves_a_region_that_nobody_can_call`, `a_preferred_replica_gets_the_lead_only_once_calls_pass_both_ways` and `a_leader_whose_contents_the_blob_store_refuses_is_replaced` in the simulation's `unfit_leaders.rs`. All failed before the fix.

**A sibling.** A follower that could not call its leader refused every land, but passed its `/healthz`. It now fails that check and names the cause. `a_follower_that_cannot_call_its_leader_says_so` fails without that.
