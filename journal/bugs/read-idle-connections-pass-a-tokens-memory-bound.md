# A token's idle connections took memory beyond its bound

Tier 2. Cases: `read-idle-connections-pass-a-tokens-memory-bound`.

**How it showed.** 8,000 idle connections of one token took 177 MiB of a replica whose `total_memory_bytes` was 64 MiB.

**Cause.** Only the number of a caller's connections was limited, and the buffers that they had grown. The 36 KiB that every connection takes were counted nowhere.

**Fix.** A caller's connections get what its requests and buffers leave of the total. The node closes idle connections beyond that, when a new one arrives and twice a second. So idle connections give way to work, and never cause a refusal. Busy connections alone may not exceed the total either.

**Test.** `idle_connections_are_closed_once_they_outgrow_their_tokens_memory` in `crates/server/http/tests/server/connections.rs`. It failed with a connection counted as one byte.

**Attempt to break it.** We ran the attacks `many-connections`, `idle-connections` and `all-pools` at full size, and no other client's request failed. We read that a connection is idle only once the last byte of its responses has left. A request that arrives just as its connection is closed has 2 s, and then fails like any lost connection, which clients retry. Busy connections are not charged to their requests, because that would leave a CI fleet with one token too little memory for its reads. So a token with thousands of busy connections and full pools can still pass the total. The case `read-busy-connections-pass-a-tokens-memory-bound` showed that, and was [fixed later](read-busy-connections-pass-a-tokens-memory-bound.md).

**Cost.** A token that is not an administrator's may have about 18,000 connections to one node instead of 49,000, and about 4,500 idle ones while one of its pools is full. A client whose idle connection was closed connects again. A larger fleet on one token and one node needs a higher `total_memory_bytes`.
