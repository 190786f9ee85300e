# One user in many containers starved everybody's fetches

Tier 2. Cases: `job-one-user-starves-all-fetches`.

**How it showed.** One user kept asking for contents from 24 mount namespaces. Another user's checkout of 40 MB never started.

**Cause.** The bytes in flight were shared among containers, with no limit for a user. A large request waited until all of it fitted, while small ones
passed it.

**Fix.** The bytes are shared among users, and each user's share among that user's containers. A request waits only for room for its first segment or
chunk, and takes as much more as is free.

**Test.** `a_large_fetch_starts_beside_the_stalled_fetches_of_many_containers` in `crates/client/node-cache/tests/contents/main.rs`. It failed
with the old rule for waiting.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** One container, or the user of a private node cache, may have 128 MiB in flight instead of 256 MiB. A fetch on a busy machine may take more
round trips.
