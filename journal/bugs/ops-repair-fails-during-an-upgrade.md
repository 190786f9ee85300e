# A repair failed during an upgrade

Tier 3.

**Who found it.** An independent test of repairs and the log.

**How it showed.** With two replicas of three on 0.2.0, the repair exited with 1 and said to start the replicas, which ran.

**Cause.** Release 0.2.0 tells no seal, and its refusal counted as silence.

**Fix.** One replica that has caught up is enough. If all such replicas are of 0.2.0, the command succeeds with a note and `store_unchecked`.

**Cost.** A cluster of 0.2.0 alone gets no check, as in that release.

**Test.** `a_repair_succeeds_with_a_note_while_no_replica_tells_its_seal` in `crates/admin/cluster/src/used_store.rs`.
