# A container could double its share of a shared node cache

Tier 2. Cases: `job-container-takes-its-users-whole-share`.

**How it showed.** One container held 256 connections, although its share was 128.

**Cause.** A process whose first thread has ended has no mount namespace to look up. It got the number 0, which the quotas took for another container.

**Fix.** The shared socket closes the connection of a process that the kernel reports as ended. A process that the node cache merely may not inspect
is served as before.

**Test.** `a_process_that_has_ended_does_not_count_as_a_container_of_its_own` in `crates/cli/tests/e2e/containers/hostile.rs`. It failed without the
fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.
