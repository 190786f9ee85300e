# A cluster of one replica restarted on an older disk, and forgot acknowledged lands without noticing (open)

Tier 2. Cases: `log-single-replica-on-an-older-disk-forgets-lands`, `log-single-replica-forgets-lands-from-a-store-outage`.

**How it showed.** The only replica acknowledged land 2, and was restarted on a copy of its disk from before. It gave 1 as the fresh head.

**Cause.** The guard against old disks asks the other replicas, and there were none.

**Fix.** A single replica stores [a record of its position](bug-former-only-voter-leads-alone.md) in the blob store before it answers anybody, and then every second while its log grows. On a disk that lacks the newest record's entry, it waits for the newer disk or for `accept-data-loss`. So it notices every copy from before its last start, and every later copy that a record has followed.

It misses a copy of its running disk if no record was stored between that copy and its end. No design can close that gap while lands go on during an outage of the blob store. Take two runs in which the blob store fails and the disk is copied. In the first, the replica dies at once. In the second, it acknowledges a land, dies, and gets the copy as its disk. When the blob store returns, the disk and the blob store are the same in both runs. The replica must go on by itself in the first run, so it also goes on in the second. A slow blob store looks like one that is down, so waiting for each record up to some limit would shorten the gap but not close it. We did not build that wait, which would add a put to every land. Three replicas have no such gap.

**Test.** `a_single_replica_on_an_older_disk_waits_for_the_newer_disk_or_the_operator` in `tools/simulation/tests/simulation/rollback.rs`. It failed with the record ignored. The first case can no longer tell, because it expects the head from a replica that now refuses to give one. The second case replaces it: its first half checks that refusal, and its second half shows the gap.

**Attempt to break it.** A review ran the second case, with and without its trigger. Its first half has the steps of the first case, and fails on any land that the old disk acknowledges. The review also ran a single replica through [damaged records and upgrades](bug-former-only-voter-leads-alone.md). It read the argument above, which is sound, but only for as long as a single replica must take lands without the blob store. A replica that stored a record before every acknowledgement would have no gap. It would add a put to every land, and stop lands during an outage. That has not been tried.

**Cost.** A busy single replica makes one put, one listing and one deletion in the blob store each second, and writes one blank log entry. It cannot start while the blob store is down.
