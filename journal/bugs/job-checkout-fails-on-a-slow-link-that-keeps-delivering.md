# A checkout failed on a slow link that kept delivering

Tier 3. Cases: `job-checkout-fails-on-a-slow-link-that-keeps-delivering`.

**Who found it.** An independent test of limits, probes and certificates.

**How it showed.** A checkout of five files of 4 MB over 4 Mbit/s failed with "does not answer" while the link ran at its full rate.

**Cause.** Only a whole batch counted as progress. A late probe or a stall timeout threw away a partly received chunk, until the deadline had passed.

**Fix.** A fetch that has come back to a node, because no other is better, keeps waiting while data arrives from it. The first attempt at each node is unchanged, so a fetch still leaves a slow node for a fast one.

**Cost.** Such a repeated attempt notices a dead node up to 3 s later. Beside other downloads it waits up to 75 s for a stuck object.

**Test.** `a_node_that_keeps_delivering_over_a_slow_link_is_neither_avoided_nor_given_up`.
