# A checkout in memory reached other jobs

Cases: `job-leftover-overlay-reads-the-next-jobs-files`, `job-read-only-remount-reaches-every-job-in-memory`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** An overlay or a hidden bind mount that a job left behind read the files of later jobs. A read-only remount in one job reached all of them.

**Cause.** All jobs shared one tmpfs, and inherited each other's folders.

**Fix.** [Each job has its own tmpfs](../295-a-tmpfs-for-each-job.md).

**Cost.** Each job unpacks all of its files.

**Test.** `a_mount_that_no_process_shows_keeps_only_its_own_files_and_their_memory` in `crates/client/checkout/tests/methods`, and `a_checkout_in_memory_has_a_file_system_of_its_own_and_leaves_no_mount` in `crates/cli/tests/e2e/next_job.rs`.
