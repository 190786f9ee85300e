# A running majority elected nobody, because the newest entries were on a replica that waited for the blob store

Tier 3. It has no case.

**How it showed.** `trunkline-simulation --regions --seeds 1 --first 8010903` stalled at 2f4397bb.

| Time | Event |
|---|---|
| 9.2 s | r0 and r4 have full disks. r1, r2 and r3 commit lands without them |
| 12.3 and 13.1 s | r1 is rolled back, and r3 is wiped. Only r2 still has those lands |
| 13.7 s | r1 passes the guard, with r2's log as its floor |
| 13.8 s | Before the election, r2's region is lost with its blob store. r2 returns, and the store does not |

**Cause.** r0, r1 and r4 were a running majority. But r1 rightly voted for nobody who lacked r2's entries, and r2 could pass the guard only with a leader or with both stores.

**Fix.** A running replica [copies the entries](../246-lending-entries.md) from the one that waits. That needs the entries to be in its log, which keeps 200,000 entries or 256 MiB.
That was not enough for the seed's own history: r2 had entries 924 to 986, and the best other log ended at 918. [A later fix](log-lost-longest-log-needs-the-blob-store.md) copies a snapshot in that case.

**Test.** `a_running_majority_copies_the_entries_that_only_a_restarted_replica_holds` in `tools/simulation` failed with the copying switched off.

**Cost.** A replica without a leader asks each peer once in 3 s.
