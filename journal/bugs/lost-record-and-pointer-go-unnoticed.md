# The loss of the newest record together with its pointer went unnoticed

Tier 1.

**Who found it.** It was suspected from the code of [the earlier fix](deleted-newest-record-goes-unnoticed.md).

**How it showed.** With both objects deleted, the witness gave an older record as the newest. An old disk that reached that record could pass the guard. The same held for a single replica's newest commit.

**Cause.** A missing pointer looked like a folder of release 0.2.0, which writes none.

**Fix.** Once a store has both pointers, a third object says so, and is never written again. A pointer that is missing beside it counts as a damaged record, for surveys and for tickets. The leader's next record repairs it, and so does `rewrite-record`.

A store that goes back to an earlier state as a whole cannot be noticed from disks that are just as old: everything is then as it once really was.

**Cost.** The loss of a pointer alone now stops a majority that restarts, until the operator runs `rewrite-record`.

**A failed attempt.** The first version read the third object and both pointers again at each look. With a store that fails most requests, surveys then took too long, which the simulation caught. Those reads now follow only a pointer that gave no position.

**Test.** `the_loss_of_a_position_together_with_its_pointer_is_noticed_until_the_next_record` in `crates/server/upkeep/src/witness.rs`. It failed before the fix.
