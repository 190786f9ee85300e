# The simulation blamed the product for an upload that expired after a jump of the leader's clock

Tier 3.

**How it showed.** Seed 1011114 failed with "the content was not sent with the change, and was not uploaded in the last few hours".

**Cause.** The checker excused that refusal only if the time for which uploads are kept had passed on the clock of the replica that got the request. Uploads expire by the leader's clock, which had jumped forward. The product was right.

**Fix.** The checker adds the jumps of all clocks since the request began to the elapsed time. Without a jump during the request, it is as strict as before.

**Test.** `trunkline-simulation --first 1011114 --seeds 1` showed the fault at commit a0f6f1e. Later changes to the replicas give that seed another schedule.

**Attempt to break it.** An independent review read the change. It also counts the jumps of followers, which excuses a little more than is needed, but only that one refusal and only during a jump.

**Cost.** None.
