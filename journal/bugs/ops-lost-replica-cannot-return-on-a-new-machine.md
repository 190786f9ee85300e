# A lost replica could not return on a new address while there was no leader

Tier 3. Cases: `ops-lost-replica-cannot-return-on-a-new-machine`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One machine of three was lost, and another replica crashed. `replace-replica` was refused, and a replica that was moved by hand did not end the wait.

**Cause.** A survey takes an empty disk's answer only at the member's old address.

**Fix.** If a majority of the voters answer with their data, and nobody reaches the old replica, `replace-replica` writes the ids of its disks into the new machine's configuration. That machine introduces itself to its peers, and answers for those disks. See [the decision](../291-a-new-machine-for-a-lost-disk.md).

**Cost.** The operator vouches that the old machine is off. All running replicas must be of this release.

**Test.** `a_new_machine_ends_the_wait_for_a_lost_one_and_nothing_is_lost` in `crates/cli/tests/e2e/new_machines.rs`.
