# A very deep path used up the descriptors of a plain checkout

Tier 3. Cases: `job-deep-path-fails-plain-checkouts`.

**How it showed.** With a path 1,100 folders deep, a plain checkout failed with "Too many open files", and could not undo itself.

**Cause.** The writer and the removal each kept one descriptor for each level.

**Fix.** A writer keeps the deepest 16 folders open, and opens the others again from the root. The removal keeps one folder open, and checks the
identity of each parent on its way up.

**Test.** `a_job_without_privileges_needs_no_threads_few_descriptors_and_no_writable_folders` in `crates/cli/tests/e2e/node_cache.rs`. It failed
without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.
