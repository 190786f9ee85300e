# `pull` and `release` waited for other programs' writes

Tier 3. The fault suite found it.

**How it showed.** On a busy disk these commands could take over a minute. On a loop device, each wrote out 2.5 GB that another program had left in memory.

**Cause.** They called `syncfs` for over 512 files, and in the first pull of a plain checkout.

**Fix.** [They sync file by file](../396-syncing-beside-other-writers.md) whenever the machine has more to write than those files are worth.

**Cost.** On such a machine, one `fsync` for each file.

**Test.** `the_first_pull_of_a_small_checkout_does_not_sync_what_other_programs_have_written` in `crates/cli/tests/e2e/working_copy/plans.rs`.
