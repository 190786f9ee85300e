# A version's number was still reused after a repeated loss, a loss during an upgrade, or the restore of an empty backup

Tier 1. Cases: none. An independent review found it.

**How it showed.** After three accepted losses in a row, two saves were both told `d1800140152001`. A survivor whose lost peers ran a0f6f1e gave out the lost `d2` again. A cluster that was restored from an empty backup gave out the lost `d1` again.

**Cause.** A skip went to the higher of the time and the count plus a billion. For eleven days after an earlier skip the second was higher, and it does not depend on the time, so a skip that was lost was repeated exactly. Below feature level 3 a save did not skip at all. The history file of an empty backup was the same as that of a new trunk.

**Fix.** A skip goes to the time whenever that is above the count, and otherwise to a number that also depends on the time. A save after a loss needs feature level 3, and is refused with a retryable error until then. A replica that still runs a0f6f1e accepts such a save as it always did. The history file of an empty backup has a label of its own.

**Test.** `a_skip_that_was_lost_is_not_repeated_even_soon_after_an_earlier_skip` and `the_first_save_of_an_era_waits_for_the_feature_level_and_then_skips_ahead` in `crates/server/state/tests/rule/drafts.rs`, and `a_cluster_that_is_restored_from_an_empty_backup_skips_the_lost_versions_too` in `crates/cli/tests/e2e/review/lost_data.rs`. All three failed without the fix.

**Attempt to break it.** A second review saved drafts after a loss, and again after a restore of that cluster's backup seconds later, and got new numbers each time. It read the changed test of the era, and found it stricter than before.

**Cost.** In a cluster that has ever accepted a loss, an upgraded replica saves no draft until every replica has been upgraded or removed.
