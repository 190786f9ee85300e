# `release --force` failed on a read-only checkout

Tier 3. Cases: `job-forced-release-fails-on-read-only-files`.

**How it showed.** After `chmod -R a-w`, `release --force` failed with "Permission denied".

**Cause.** The mark is a rename in the state folder, which was read-only, and the removal never made the root writable.

**Fix.** The mark first makes the locked state folder writable, and the removal does that for each folder, including the root.

**Test.** `a_job_without_privileges_needs_no_threads_few_descriptors_and_no_writable_folders` in `crates/cli/tests/e2e/node_cache.rs`. It failed
with this fix alone taken out.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.
