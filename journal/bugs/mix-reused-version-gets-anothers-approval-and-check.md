# After a loss of data or a restore, other files got the number of a lost version, and with it that version's approval

Tier 1. Cases: `mix-reused-version-gets-anothers-approval-and-check`.

**How it showed.** An owner read d1, and a CI job tested it. An accepted loss of data took d1, and the next save got that number. The late approval and result were accepted, and code that nobody had seen landed. A restore gave out numbers again in the same way.

**Cause.** The number of a version was a counter in the replicated state, which a loss or a restore rewinds. Votes and results name only the number.

**Fix.** Each save carries the log's era, which counts the accepted losses, and a restore leaves a mark in the state. The first save of a new era or after a restore skips ahead to the time in milliseconds. The time covers a skip that was itself lost, as when one backup is restored twice. A restore now takes each version's recorded number, so a backup with a gap can be restored.

**Test.** `the_number_of_a_lost_version_is_not_given_to_other_files` and `a_restored_cluster_skips_the_versions_that_its_backup_lacks_and_can_be_restored_in_turn` in `crates/cli/tests/e2e/review/lost_data.rs`. Both failed without the fix. `the_first_save_of_an_era_waits_for_the_feature_level_and_then_skips_ahead` in `crates/server/state/tests/rule/drafts.rs`.

**Attempt to break it.** An independent review upgraded a cluster with drafts from a0f6f1e node by node, which held. It got a number twice after three losses in a row, after a loss in the middle of an upgrade, and after the restore of an empty backup, [which are now fixed](a-version-number-was-still-reused.md). It also got one from a cut-off leader, [which is fixed too](mix-a-leaders-uncommitted-save-takes-a-lost-number.md).

**Cost.** Versions have 13 digits after a loss or a restore. The skip needs feature level 3, so a restored cluster starts at that level. A program at a0f6f1e cannot restore a backup that has a gap.
