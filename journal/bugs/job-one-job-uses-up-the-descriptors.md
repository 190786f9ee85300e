# One job could use up the descriptors of a shared node cache

Tier 2. Cases: `job-one-job-uses-up-the-descriptors`.

**How it showed.** One job pinned a thousand segments of one tiny file each. Other users' checkouts hung.

**Cause.** The number of pinned segments was estimated from their bytes, and no quota counted it.

**Fix.** A new quota counts the segments that a call really pins. An overlay that exceeds it becomes a plain checkout, and a plain checkout or a
prefetch halves its batch. Once an image is mounted, it keeps its pins only while the cache has descriptors to spare.

**Test.** `files_that_lie_in_too_many_segments_for_a_jobs_share_are_written_plain` in `crates/cli/tests/e2e/containers/hostile.rs`. It failed without
the fix.

**Attempt to break it.** An independent review ran up to six honest checkouts at once through a node cache that could open only 64, 128 or 256 files.
All succeeded.

**Cost.** A new limit: one container may pin an eighth of the node cache's limit on open files at once, which is 32,768 segments with the systemd
unit. Each pin on the shared socket looks its files up twice.
