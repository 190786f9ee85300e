# A cache stopped warming up early, and reported that it was warm

Tier 3. It has no case.

**How it showed.** With `warm = true` and 3 million files, a cache with room for the whole compressed head fetched about a third of it. `trunkline_cache_warm` then became 1.
The benchmark worked around this by giving its cache 12,000 bytes of memory for each file.

**Cause.** Warming added up the files' uncompressed sizes, with duplicates, and compared the sum with its limit. It set the metric however its loop had ended.

**Fix.** Warming counts the stored size of each distinct object. If the share does not fit, the metric stays 0 and the cache logs what to change.

**Tests.** `warming_up_counts_compressed_sizes` and `a_cache_that_is_too_small_for_its_share_does_not_report_that_it_is_warm` in `crates/cli/tests/e2e/regional_cache.rs`.
They were not run without the fix, because they wait on a field of the status that came with it.
