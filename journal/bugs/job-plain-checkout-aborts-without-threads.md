# A command aborted if the system refused it a thread

Tier 3. Cases: `job-plain-checkout-aborts-without-threads`.

**How it showed.** With a limit of two processes, a plain checkout ended by SIGABRT and left its folder behind.

**Cause.** The writers, and the three helpers for parallel work in a working copy, panicked if a thread could not start.

**Fix.** All of them go on with the threads that did start, or on the calling thread.

**Test.** `a_job_without_privileges_needs_no_threads_few_descriptors_and_no_writable_folders` in `crates/cli/tests/e2e/node_cache.rs`. It failed
with this fix alone taken out.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.
