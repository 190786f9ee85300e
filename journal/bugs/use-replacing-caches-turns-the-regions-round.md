# Replacing caches changed which region is the first

Tier 3. Cases: `use-replacing-caches-turns-the-regions-round`.

**How it showed.** After both caches beside the blob store had been replaced, the near region filled from the far one.

**Cause.** The first cache's region is the default, and new caches are appended to the list.

**Fix.** After a removal, a remaining cache of the first region moves to the front.

**Test.** `the_first_region_stays_first_when_its_caches_are_replaced` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** None.
