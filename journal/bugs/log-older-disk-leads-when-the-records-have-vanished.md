# An older disk led alone after the records in the blob store had vanished

Tier 2. Cases: `log-older-disk-leads-when-the-records-have-vanished`.

**How it showed.** A cluster grew from one replica to three. The folder `positions/` was deleted, the other two replicas were paused, and the first restarted on its disk from before. It led alone, and used acknowledged numbers again.

**Cause.** A starting replica took an empty folder for that of a cluster which had never stored [a record](former-only-voter-leads-alone.md). A running leader never looked at its record again.

**Fix.** A replica notes in its log's header that it has stored a record, and says so in its answer to a survey. If any answer says so and the blob store has no record, the survey fails. The status then advises `accept-data-loss`, which loses nothing if every replica answers. Also, the leader checks its record every 30 s. If the record is missing, has a lower name or has other bytes, the leader logs a warning and stores a new one.

That covers every loss of records that a machine can see. Suppose instead that the records go back to what they were when the disks were copied, and that no newer replica answers. The machines then hold and hear exactly what they would have after a crash at the time of the copy, when they must go on. The same holds for disks from before any of them had stored a record. No protocol can tell those runs apart, which is why [the promises](../../docs/design/promises.md#assumptions) assume that the blob store keeps what it has acknowledged.

**Test.** `an_older_disk_does_not_lead_alone_when_the_records_have_vanished`, `the_override_gets_past_records_that_have_vanished_and_loses_nothing` and `the_leader_replaces_a_record_that_has_vanished` in `tools/simulation/tests/simulation/rollback.rs`. The last failed with the check switched off. The first two failed with the refusal switched off.

Two end-to-end tests deleted `positions/` so that a single replica would go on from an older disk: `the_head_never_goes_back_from_one_command_to_the_next` and `a_gateway_forgets_lands_that_the_cluster_has_lost`. They now put back the records from the time of the copy, and keep all their assertions.

**Attempt to break it.** A review deleted `positions/` under a single replica, under three, and under two beside one at 978f3a5 or a0f6f1e. `accept-data-loss` ended each wait, and the numbers went on. It also restarted three replicas together in four mixtures with each older version, including a step back of all three. Each mixture took lands. Two limits showed. A disk that an older version has run on forgets that it has stored a record. A leader at a0f6f1e stores no record, so the next restart of all replicas would need the command again. By reading, the survey repeats itself, so a listing that is empty for a moment stops nothing for good. The two simulated tests failed with the refusal switched off. The two changed end-to-end tests are as strict as before, and passed 20 times each.

**Cost.** If the blob store is replaced by an empty one, replicas that restart together before a leader has stored a record need `accept-data-loss`. The leader makes one listing and one read every 30 s. The log's header and the answer to a survey each have a new optional field, which older versions skip.
