# A cached hash hid a write through a memory map for good

Tier 2. Cases: `wc-status-misses-mapped-write-for-good`.

**How it showed.** A program wrote twice through a shared map, with a `status` in between. After the program had ended, `status` listed nothing and `release` deleted the edit.

**Cause.** A write to a page that is already dirty changes no ctime, so the cached hash stayed valid. On a tmpfs, a write to a page that was first read changes none either.

**Fix.** A file is synced before it is hashed for the cache. Its pages are then clean, and the next write changes its ctime. Nothing is cached on a tmpfs or a volatile overlay, where a sync cleans no page. A lease would also show a writer, but it makes other programs' non-blocking opens fail.

**Test.** `a_second_write_to_a_mapped_page_is_not_hidden_by_a_cached_hash` and `a_mapped_write_on_a_tmpfs_is_not_hidden_by_a_cached_hash` in `crates/cli/tests/e2e/working_copy/mapped.rs`. They failed without the fix.

**Attempt to break it.** An independent review repeated the case on an overlay over a tmpfs, and found `cached-hash-hides-a-mapped-write-on-an-overlay-over-a-tmpfs`.

**Cost.** A scan that hashes more than 256 KiB waits for those files to reach the disk, so the first `status` of a plain checkout is slower. On a tmpfs and in a volatile overlay, every scan reads the files again.
