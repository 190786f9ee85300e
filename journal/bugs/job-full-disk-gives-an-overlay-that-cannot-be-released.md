# A nearly full disk gave a read-only overlay that could not be released

Tier 3. Cases: `job-full-disk-gives-an-overlay-that-cannot-be-released`.

**How it showed.** The checkout exited 0, edits failed, and `release --force` failed with "Read-only file system".

**Cause.** Overlayfs mounts read-only, without an error, if it cannot make its work folder. `release` then failed to write its mark.

**Fix.** The node cache refuses an overlay that turns out to be read-only. A forced release unmounts even if it cannot write the mark.

**Test.** `a_full_disk_never_gives_a_read_only_overlay` in `crates/cli/tests/e2e/node_cache.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.
