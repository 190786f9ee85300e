# The queue ejected an entry for the fault of one ahead

**Who found it.** An independent test of the replicas under faults.

**How it showed.** A runner sent guards with its passes and none with a failure. The entry was ejected at once, although its candidate held an untested entry.

**Why.** The failure replaced the pass that had widened the guard. The guard fell back to the draft's own, and the entry ahead was no suspect any more.

**The fix.** While a failure on a candidate is kept, the entry's guard does not shrink.

**The test.** `a_failure_without_a_guard_still_suspects_the_entries_in_its_candidate`.
