# After a loss, a save that only a cut-off leader held took the number of a lost version

Tier 1. Cases: `mix-a-leaders-uncommitted-save-takes-a-lost-number`.

**How it showed.** A leader was cut off during many saves. The others elected a leader, gave `d1184` to a new save, and were then lost. After `accept-data-loss` on the old leader, `d1184` named other files, so a late approval of it would count for them.

**Cause.** The old leader's log holds saves that never committed. The override commits them, and they carry the old era, so they took the next plain numbers. A save that was proposed before an override and entered the log after it did the same.

**Fix.** The survivor counts the saves among the entries that it does not know to have committed, and appends a command with that count in the same write as the override. The command gives those versions new numbers, and makes the next save skip ahead. A version keeps its number if a vote, a comment, a result, a waiting submit or another save has named it or a later version, because that proves that it had committed. A retry of a renumbered save gets the new number.

Three other designs were rejected. Dropping or voiding those saves would lose acknowledged ones, which the survivor cannot tell from the others. Skipping at every election would make the numbers jump in a healthy cluster. Reserving each number first would add a round of the log to every save.

**Test.** `a_save_that_only_a_cut_off_leader_held_does_not_take_a_lost_number` in `tools/simulation/tests/simulation/overrides.rs`. `a_loss_renumbers_the_versions_that_nothing_shows_to_have_committed` and `a_save_that_was_proposed_before_a_loss_and_is_applied_after_it_skips_ahead` in `crates/server/state/tests/rule/drafts.rs`. All three failed without the fix. The case held in three runs, and was removed.

**Attempt to break it.** An independent review renumbered versions on real processes. Fresh backups, and backups that ended before those versions, restored and verified, but [one that held such a version did not](a-backup-continued-after-a-renumbering-cannot-be-restored.md), which is fixed. A working copy kept its files through `draft save`, `submit` and `pull`, but it [took its own renumbered version for another working copy's](wc-renumbered-save-is-taken-for-anothers.md), which is fixed.

**Cost.** A version that was acknowledged just before the survivor lost touch may get a new number too, and its old number is then not found. The command needs feature level 3, so a loss below that level renumbers nothing.
