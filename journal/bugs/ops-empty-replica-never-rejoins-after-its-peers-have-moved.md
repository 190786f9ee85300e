# An empty replica never found peers that had all moved

Tier 3. Cases: `ops-empty-replica-never-rejoins-after-its-peers-have-moved`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two replicas were moved, and the third lost its disk. It waited for a leader while the others landed.

**Cause.** An empty disk knew only the addresses in its configuration.

**Fix.** A replica that has had no leader for 2 s also asks the addresses in the blob store's newest record. That serves an old disk too.

**Cost.** Four small requests to the store every 2 s from such a replica.

**Test.** `an_empty_replica_finds_peers_that_have_all_moved` in `crates/cli/tests/e2e/new_machines.rs`.
