# A replica that returned after accepted data loss could stop the cluster for good

Tier 1.

**How it showed.** In the independent check, the survivor of an override led alone. The two lost replicas then started together. The leader began to make one a voter, that replica left to be rebuilt a millisecond later, and nobody could lead again.

**Cause.** The leader promoted a learner as soon as any entry of their logs matched. The start of the returning replica's log matched, and it noticed only afterwards that the rest had been given up.

**Fix.** A learner becomes a voter only once it holds an entry of the leader's own term. It cannot accept such an entry while it has lands that were given up.

**Test.** `a_replica_with_lands_that_were_given_up_gets_no_vote_before_it_is_rebuilt` in `tools/simulation/tests/simulation/overrides.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and found nothing in it. Rolling back the survivor's disk showed [another bug](former-only-voter-leads-alone.md).

**Cost.** None.
