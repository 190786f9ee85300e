# Upgraded replicas refused all requests until they had read the blob store, if an older version had accepted a loss

Tier 3. Cases: `log-upgrade-after-a-loss-needs-the-blob-store`.

**How it showed.** A cluster at a0f6f1e accepted a loss of data, and was upgraded while the blob store could not list `revocations/`. The replicas answered 503 until it could.

**Cause.** After a loss, a replica [lets nobody in until the log holds the stored revocations again](accepted-data-loss-undoes-a-revocation.md). The older version does not restore them, and writes no mark that says so.

**Fix.** None is possible without letting a revoked token in. In one run, a cluster of older replicas accepts a loss, and is upgraded during an outage of the blob store. In another run, two of the three replicas were upgraded first. They revoked a token while the third was cut off, stored the copy, and were lost. The third then accepts the loss, and is upgraded during the same outage. Its disk is the same in both runs, because the revocation was among the lost entries. So if it serves in the first run, it serves the revoked token in the second. The wait ends for good once any upgraded replica has written the mark of the loss to the blob store, and has read the revocations there.

**Test.** The case.

**Attempt to break it.** An independent review found the argument sound for a blob store that cannot be read. It tried these ways around it:

- The third replica must still be connected while the other two are upgraded, because they could not restart without it. But their restarts add only blank entries to its log, as restarts of the older version do, and the feature level cannot rise.
- The other two cannot tell either, because they may come back with empty disks.
- The records under `positions/` do not show that no upgraded replica has run. A follower can revoke a token, and only a leader stores a record.
- No class of tokens is safe to let in. Commit a0f6f1e gives out the lost serials again, so a lost revocation may cover a token from before or after the loss.

The review also found that the replicas wait for more than the argument demands. With `revocations/` readable but not writable, they answered 503 until they could write the mark of the loss. This page had said that a read is enough. The mark stops cut-off caches before a lost number is used again, so it must come first after a new loss, but it is too late for that after an old one. This part has a possible fix, which was not tried. In the same run, `/healthz` answered 503, so a rolling upgrade that follows the guide stops at the first replica. After one success, a restart during a second outage took lands at once. A loss that commit 978f3a5 or a later one has recovered from is not affected.

**Cost.** None.

**Ended in 0.2.0,** together with [the other bugs of eras](a-loss-reused-numbers-under-one-trunk-id.md).
