# A checkout failed for good while one of its files was purged

Cases: `mix-checkout-fails-while-a-file-is-purged`.

**Who found it.** An independent test under a mixed load.

**How it showed.** The command exited 1 with `purged`, although the next checkout worked.

**Cause.** Purged files were left out only while they were listed.

**Fix.** A checkout or a resume starts over, up to three times, and then fails as retryable.

**Cost.** None.

**Test.** `a_file_that_is_purged_after_the_listing_is_left_out` in `crates/cli/tests/e2e/next_job.rs`.
