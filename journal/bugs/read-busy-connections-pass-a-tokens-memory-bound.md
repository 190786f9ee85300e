# Busy connections and large lands passed their token's bound on memory

Tier 2. Cases: `read-busy-connections-pass-a-tokens-memory-bound`, `log-one-large-land-passes-a-tokens-memory-bound`.

**Who found it.** Independent tests of the limits.

**How it showed.** 1,700 connections with a request each took more than a `total_memory_bytes` of 64 MiB. One land took 122 MiB where the total was 32 MiB.

**Cause.** Requests, connections and the connections' buffers each had a bound of their own. A large land was limited only by its pool.

**Fix.** [One account holds all three](../365-one-total-of-memory.md). A request that cannot fit is refused as `too_large`. A connection that does not fit is closed.

**Cost.** The default total is 960 MiB instead of 640 MiB, so that the same requests fit. An operator who has set the total must multiply it by 1.5 to keep that room.

**Test.** `busy_connections_and_their_requests_share_their_tokens_total` and `a_land_that_needs_more_than_its_tokens_total_is_too_large` failed without the fix. `no_mix_of_requests_and_connections_passes_the_total_or_takes_a_guaranteed_part` checks the property.
