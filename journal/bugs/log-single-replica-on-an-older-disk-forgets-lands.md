# A cluster of one replica restarted on an older disk, and forgot acknowledged lands without noticing

Tier 2. Cases: `log-single-replica-on-an-older-disk-forgets-lands`, `log-single-replica-forgets-lands-from-a-store-outage`.

**How it showed.** The only replica acknowledged land 2, and was restarted on a copy of its disk from before. It gave 1 as the fresh head.

**Cause.** The guard against old disks asks the other replicas, and there were none.

**Fix.** A single replica stores [a record of its position](former-only-voter-leads-alone.md) in the blob store before it answers anybody, and then every second while its log grows. On a disk that lacks the newest record's entry, it waits for the newer disk or for `accept-data-loss`. So it notices every copy from before its last start, and every later copy that a record has followed.

That left a gap of a second. So the only voter now also notes each commit in the blob store, as an empty value `positions/TRUNK/TERM-INDEX.commit`, before it applies the commit. No client and no cache sees a land before that, and lands that commit together share one put. The next record deletes these notes. If a put fails or takes over 1 s, the blob store counts as down. The replica then logs a warning, and applies commits without waiting until it has stored a record again, which it tries every second.

What remains is an older disk that lacks only lands from such an outage. No design can notice that and keep two other promises: that lands go on while the blob store is down (P40), and that a cluster recovers by itself when its processes are back (P34). Take two runs in which the blob store fails and the disk is copied. In the first, the replica dies at once. In the second, it acknowledges a land, as P40 demands, then dies and gets the copy as its disk. When the blob store returns, the disk and the blob store are the same in both runs. P34 makes the replica go on in the first run, so it also goes on in the second. A slow blob store cannot be told from one that is down, so the argument covers it too.

We built the variant that waits for the blob store without a limit. With it, the second case got no land during the outage. The case `log-rename-waits-for-the-blob-store` and the test `a_rename_is_pushed_and_submitted_while_the_blob_store_is_down` also land on one replica during an outage. We kept P40, because an outage of the blob store is within the assumptions of the promises, while an older disk on the only replica is not: it is more than a minority. Three replicas have no such gap.

**Test.** `a_single_replica_on_an_older_disk_waits_for_the_newer_disk_or_the_operator` in `tools/simulation/tests/simulation/rollback.rs`. It failed with the record ignored. The first case can no longer tell, because it expects the head from a replica that now refuses to give one. The second case replaces it: its first half checks that refusal, and its second half shows the gap. `a_single_replica_notices_a_copy_that_lacks_only_its_last_lands` in the same file covers the notes, also after an outage has ended. With the notes switched off, the older disk acknowledged 367 lands in it.

**Attempt to break it.** A review ran the second case, with and without its trigger. Its first half has the steps of the first case, and fails on any land that the old disk acknowledges. The review also ran a single replica through [damaged records and upgrades](former-only-voter-leads-alone.md). It read the argument above, which is sound, but only for as long as a single replica must take lands without the blob store. A later review tried the notes of commits. During 400 lands the folder held at most 188 names, and three afterwards. It grew the cluster to three replicas, shrank it to one, and put back a copy of the running disk that lacked one land. The replica refused that disk, and went on from the newer one. Beside a flood that kept a slow bucket busy, a small land took 0.7 s on average. A hanging store was not tried.

**Cost.** A busy single replica makes one put, one listing and one deletion in the blob store each second, and writes one blank log entry. It cannot start while the blob store is down. Each group of its commands now also waits for one put, and costs one deletion later. With a folder as the blob store, that is two more `fsync` calls. In a debug build at a load average of 490, the median land took 30 ms with the put and 35 ms without, so the noise was larger than the cost. In release builds on a quiet machine, the median land took 5.4 ms (`b393457:reports/against-a0f6f1e.md`), against 3.1 ms at a0f6f1e; that includes every other fix. With S3 it is the time of one put, which we did not measure. When the blob store falls silent, one group waits 1 s. A blob store that always takes over 1 s causes that wait once after each record. Clusters with several voters pay nothing.

**The gap is closed in 0.2.0.** The argument above shows that two promises cannot both hold, and we had kept the wrong one. Never reusing a number outranks landing during an outage. The only voter now repeats the note until the blob store takes it, and applies nothing meanwhile, so no read, feed or retry can show the number. Once a put has failed, new proposals are refused at once with a retryable error, so that they do not pile up in the log.

Two things needed care. A read barrier waits for the commit index, so one unnoted entry would have stopped every fresh read. The only member therefore answers with its applied position: nobody can have seen more. And the wait holds the state machine, so it must end with the session, or a replica could not stop during an outage. `a_single_replica_shows_no_land_that_the_blob_store_has_not_noted` checks the lands, the head, the read and the stop, with a store that refuses and with one that hangs.
