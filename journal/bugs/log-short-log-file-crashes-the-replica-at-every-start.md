# A log with a gap between two files crashed the replica at every start

Tier 3. Cases: `log-short-log-file-crashes-the-replica-at-every-start`.

**How it showed.** With an older log file beside a newer one, the replica ended at each start with "memtable 1 has a hole".

**Cause.** `raft-engine` panics when it replays a gap, and a release build aborts on a panic.

**Fix.** While the log is being opened, a panic in the engine's index of entries leaves a file `damaged` in the log's folder. The next start finds that file, and rebuilds the replica from its peers. The engine's own consistency check does not help, because our log has legitimate gaps after a snapshot.

**Test.** `a_gap_between_two_files_is_damage_at_the_next_start` in `crates/server/consensus/tests/cluster/log_files.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and found nothing.

**Cost.** The process still ends once, and something must start it again.
