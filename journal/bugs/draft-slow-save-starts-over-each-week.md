# A save that waited for a slow blob store started its writes again with each week

Tier 3. It has no case.

**How it showed.** In a run of the independent check on Garage, with the seed 2514 and weeks of 8 s, three large saves failed with retryable errors for five minutes. The replicas stored the same contents again about every 8 s.

**Cause.** A retry joined only the writes that had begun in its own week. So each new week added a second write of the same contents, which slowed the first. A long write also put all its contents under the week in which it had begun, where they soon were too old to use.

**Fix.** A retry also joins the writes of the week before, whose copies a version may use. A write puts each group of contents under the week in which that group begins. A save still cannot succeed if the store takes over two weeks for its contents, because a version must outlive the save by five weeks. That needs weeks of seconds, which only tests use. The run with the seed 2514 was not repeated.

**Test.** `a_save_that_is_retried_in_the_next_week_waits_for_the_write_that_is_under_way` in `crates/cli/tests/e2e/garage.rs`. It failed with the binary from before the fix.

**Attempt to break it.** An independent review read the fix. A joined write of the week before gives a copy that lives as long as the version, and so does a copy under a later week. It found nothing.

**Cost.** None.

**Today.** [Saves go through the log](../180-drafts-go-through-the-log.md), which replaced this fix and its tests.
