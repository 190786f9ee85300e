# Edits of a policy starved a land beneath it

**Found by** a review of [how lands are judged](../090-judging-lands-by-policy.md).

**How it showed.** While somebody kept editing a policy, a large land beneath it failed as retryable each time.

**Cause.** The log refuses a land whose policy has changed since it was judged. A large land takes longer to judge than an edit takes to land, so it lost all eight of its attempts.

**Fix.** Every replica sees those refusals as it applies the log. Once one land has been refused twice, each replica holds new edits of policies back for twice as long as that land has been trying, and for 5 s at most.
This needs no new entry in the log, and a replica that knows nothing of it only makes the land try again. An edit waits once, so large lands cannot starve edits in turn.

**Cost.** During such a contest, an edit of any policy can take up to 5 s longer.

**Test.** `a_large_land_gets_through_while_its_own_policy_keeps_changing`.
