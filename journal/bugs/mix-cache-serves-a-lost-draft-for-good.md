# A far regional cache never noticed that a version was lost or had expired

Tier 2. Cases: `mix-cache-serves-a-lost-draft-for-good`.

**How it showed.** A cache with a round trip of 320 ms to the replicas still served a lost draft's bytes, 25 s after it had reached them again.

**Cause.** The cache gave up each recheck of an overlay after 300 ms, so on a slow link no recheck ever ended.

**Fix.** The reader still waits for only 300 ms, but the recheck goes on, and evicts an overlay that differs or is refused. The numbers of lost versions are also no longer used again.

**Test.** `a_changed_overlay_is_noticed_even_if_no_reader_waits_for_the_answer` in `crates/server/http/tests/server/views.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the recheck and its eviction, and found nothing.

**Cost.** None.
