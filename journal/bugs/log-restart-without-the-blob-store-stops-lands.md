# A majority of the replicas restarted while the blob store was down, and took no lands until it was back (open)

Tier 3. Cases: `log-restart-without-the-blob-store-stops-lands`.

**How it showed.** Three replicas were killed and started again during an outage of the blob store. They elected no leader, although lands are promised to go on during such an outage.

**Cause.** A replica that starts and finds no leader waits for the blob store's record of the log. That wait is the price of [the fix for a loss of lands](log-removed-machine-helps-older-disks-lead.md).

**Fix.** None is possible without that loss. In one run, three replicas restart during an outage. In another, the cluster has first dropped one of them and grown to five. Two then restart on their earlier disks and settings, the dropped machine boots, and the newer replicas are cut off. The three machines hold and hear the same in both runs. So if they go on in the first, they use acknowledged numbers again in the second. The argument also holds if the third machine never restarted, so one running replica of three cannot vouch for the other two. With an even number of voters, half of them could vouch for the rest. We did not build that exception, because it needs a change to the protocol and does nothing for three or five replicas.

`accept-data-loss` is no way around the wait. It has to read the revocations in the blob store and record its era there. If the blob store is lost for good, an empty one and that command [end the wait](log-older-disk-leads-when-the-records-have-vanished.md).

**Test.** `without_the_blob_store_replicas_restart_in_turn_but_not_together` in `tools/simulation/tests/simulation/rollback.rs` shows the wait, its message and its end.

**Attempt to break it.** A review checked the argument, and [ran the loss that it describes](log-removed-machine-helps-older-disks-lead.md). The argument is sound for an odd number of voters, and also covers a first start, because the disks that `init` wrote are older copies too. The review ran the remedy for a lost blob store, and found [a fault in it](a-new-store-folder-takes-no-writes.md).

**Cost.** None.

**A later attempt in code** let an old disk pass the guard, and was dropped. See [entry 356](../356-fewer-waits-for-the-blob-store.md).
