# A node of another trunk made an undecided land look refused

Tier 1. Case: `use-foreign-node-makes-a-land-look-refused`.

**Found by** a review of the journal, and then an independent test.

**How it showed.** With one wrong URL in its list, `land` exited 1 while its own cluster stalled. The change then landed.

**Cause.** The client took one node's `wrong_trunk` for the verdict on all attempts.

**Fix.** In a call that changes something, that answer is retryable once another attempt has been made. So are `unauthenticated` and `too_large` while another attempt is running. Reads still report a restore at once.

**Cost.** Such a call waits until its deadline.

**Test.** `a_node_of_another_trunk_gives_no_verdict_on_a_land_that_went_elsewhere_first` in `crates/server/http/tests/server/failover.rs`.
