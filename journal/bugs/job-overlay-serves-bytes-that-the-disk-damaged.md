# New overlays showed bytes that the cache's disk had damaged

Tier 2. Cases: `job-overlay-serves-bytes-that-the-disk-damaged`.

**How it showed.** After the disk had damaged a block of a cached file, every new overlay checkout exited 0 and showed the damaged bytes.

**Cause.** The node cache compared only a segment's inode, size and ctime, and handed it to the kernel unread.

**Fix.** Before it mounts an image, the node cache hashes each wanted file that lies on the disk and that this checkout has not just written. It drops
a damaged segment, and fetches its files again.

**Test.** `an_overlay_shows_no_bytes_that_the_caches_disk_has_damaged` in `crates/cli/tests/e2e/node_cache.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** A warm overlay reads and hashes, on one thread, those of its files that are not in the cache's memory.
