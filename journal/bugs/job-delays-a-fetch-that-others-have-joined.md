# A job could delay a fetch that other jobs had joined, for as long as it liked

Tier 2. It has no case.

**How it showed.** It was found by reading. In the test below, two callers waited for ever for files that a third had asked for first.

**Cause.** A fetch runs with the share and the token of the caller who planned it, and that caller can queue it behind any amount of its own work. Those who joined waited without a bound.

**Fix.** A caller waits for another user's or container's fetch for 10 s, and 1 s more for each MiB that it still needs. It then takes the stalled segments out of the index, so that the first to give up
fetches them again and the others join that fetch. As before, a caller's third attempt joins nobody. Handing a queued fetch over to a waiting caller would cost no second download, but it would not
help once the request is under way, and it would let a slow caller take over the fetches of others.

**Test.** `callers_who_joined_a_stalled_fetch_make_one_of_their_own` in `crates/client/node-cache/tests/contents/main.rs`. It failed with the deadline ignored.

**Attempt to break it.** It held. The test now also lets both fetches end, and each of the three callers and a later one read the right bytes without a third fetch. Read how a segment that is out of
the index is completed, charged and evicted. No slow link was tried with real processes.

**Cost.** A hostile job can still cost another twice that wait for each batch of files. If a machine's link gives a fetch less than 1 MiB/s, its files are downloaded a second time, and at worst once for each container.
