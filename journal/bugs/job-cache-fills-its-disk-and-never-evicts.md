# A node cache that had filled its disk never recovered

Tier 3. Cases: `job-cache-fills-its-disk-and-never-evicts`.

**How it showed.** On a small disk, every checkout failed with "No space left on device", although no checkout was left.

**Cause.** Segments were evicted only to fit the configured capacity.

**Fix.** When a write of a segment or an image finds the disk full, the cache evicts all idle segments and all bundles, and tries again. The capacity
is also at most half of the disk.

**Test.** `a_node_cache_whose_disk_is_full_drops_what_no_job_uses` in `crates/cli/tests/e2e/node_cache.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** A full disk empties the cache, and a small disk gives a smaller cache.
