# The blob store did not record the removal of a replica

Tier 1, but outside the promises' assumptions, because both voters lost their disks.

**Who found it.** The usual final checks, when they were added to `without_the_blob_store_no_floor_falls_below_a_change_of_members`.

**How it showed.** A cut-off replica of three was removed. One of the other two went back to a disk from before that, and the last lost its disk. With a working blob store, the old disk and the removed machine elected a leader that lacked acknowledged lands.

**Cause.** A leader stored a record for each term and each newcomer, but not for a removal.

**Fix.** The leader stores a record whenever the members' addresses change. The replicas then wait for a newer disk or for `accept-data-loss`. A removal while the blob store is down is recorded once the store is back.

**Cost.** One more record for each change of members.

**Test.** `the_blob_store_shows_a_removal_that_every_disk_has_forgotten` in the simulation.
