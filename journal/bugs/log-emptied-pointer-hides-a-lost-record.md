# An emptied pointer hid the loss of the newest record

Tier 1.

**Who found it.** An independent test of [the fix for lost pointers](lost-record-and-pointer-go-unnoticed.md).

**How it showed.** The blob store lost its newest files under `positions/`, and the pointers kept their names but lost their bytes. A single replica on an older disk led, and reused an acknowledged number.

**Cause.** The check asked only whether the pointers exist. Three siblings had the same effect:

- The note that requires the pointers lay beside them, so `rm newest-*` or the loss of the folder in one of two stores removed it too.
- The survivor of a loss took a folder without positions as proof that it had never taken over.
- A pointer that a late put had set back, or whose store had been down, stayed old until the next term.

**Fix.** A pointer that gives no position is lost. The note is now `witnessed/TRUNK`, and the survivor heeds it. The leader's check every 30 s stores another record if any store's pointer is behind. See [the rule](../385-what-a-lost-pointer-may-hide.md).

**Cost.** Three small reads of each store for each record. A majority that restarts within 30 s after one of two stores has lost `positions/` needs `rewrite-record`.

**Test.** `the_loss_of_a_position_together_with_its_pointer_is_noticed_until_the_next_record` and the two tests after it in `crates/server/upkeep/src/witness.rs`, and `a_single_replica_that_nothing_can_check_needs_the_operators_word` in `crates/cli/tests/e2e/data_loss.rs`.
