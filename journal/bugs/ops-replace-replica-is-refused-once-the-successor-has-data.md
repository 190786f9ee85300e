# `replace-replica` could not be repeated once the successor had data

Tier 3. Cases: `ops-replace-replica-is-refused-once-the-successor-has-data`.

**Who found it.** An independent test of the core.

**How it showed.** A successor had copied the state but had no vote yet, when the other two replicas crashed. They waited for the old machine, and the remedy exited with 75 each time.

**Cause.** The command gives up no disk that answers with data. It took the successor's disk for the voter's.

**Fix.** A replica tells its disk's id. The command goes on if another disk of that name still has the vote.

**Cost.** One more optional field in the description of a disk.

**Test.** `a_move_that_crashes_have_interrupted_can_be_repeated` in the end-to-end tests. It fails without the fix.
