# `--reuse` trusted what the last job had left

Cases: `job-reuse-writes-through-a-link-in-the-state-folder`, `job-reuse-hands-on-a-folders-chattr-flags`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** Root's `--reuse` overwrote a file outside its folder, through a symlink in the state folder. The next job inherited `chattr` flags. A job could also forge the record of kept files.

**Cause.** The checkout kept files, subfolders and the state folder. Root's `--resume` of another user's checkout followed that user's symlinks too.

**Fix.** [Nothing in the folder is kept](../296-reuse-keeps-nothing.md). `--resume` refuses another user's checkout.

**Cost.** A plain `--reuse` writes all files again.

**Test.** `nothing_is_left_of_the_last_job` in `crates/client/checkout/tests/methods`, and `root_does_not_resume_another_users_checkout` in `crates/cli/tests/e2e/next_job.rs`.
