# A regional cache derived a tree of any size in one step

Tier 2. Cases: `read-cache-derives-a-tree-without-a-memory-bound`.

**How it showed.** 2,000 files of one byte, each 2,000 folders deep, made a cache grow by 1,962 MiB.

**Cause.** The cache builds all new nodes since its last tree at once. Only the number of changed files bounded that step, and not the number of their folders.

**Fix.** If the changed files and their folders are more than 100,000, the cache fetches the tree instead, which is bounded by its memory for trees.

**Test.** `a_checkpoint_with_very_many_new_folders_is_fetched_and_not_derived` in `crates/cli/tests/e2e/regional_cache.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** Such a tree costs the replicas more traffic.
