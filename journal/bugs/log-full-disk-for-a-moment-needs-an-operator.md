# With one replica dead, a disk that was full for a moment stopped lands until an operator acted

Tier 2. Cases: `log-full-disk-for-a-moment-needs-an-operator`.

**How it showed.** One replica was dead, and a second could not write for two seconds. No process restarted, yet nothing landed afterwards.

**Cause.** A replica that reopened its disk went through the rollback guard, as if it had forgotten its promises. The guard waited for the dead replica.

**Fix.** The process keeps its floor across the reopening, raised to the term and the last entry of its last successful write. That covers every promise that it has made, even if the disk comes back older.

**Test.** `a_disk_that_was_full_for_a_moment_needs_no_answer_from_a_dead_replica` in `tools/simulation/tests/simulation/disks.rs`. It failed without the fix. The test after it checks that a disk which comes back older still elects nobody who lacks lands.

**Attempt to break it.** An independent review read the fix and found nothing.

**Cost.** None.
