# Upgraded replicas refused all requests until they had read the blob store, if an older version had accepted a loss (open)

Tier 3. Cases: `log-upgrade-after-a-loss-needs-the-blob-store`.

**How it showed.** A cluster at a0f6f1e accepted a loss of data, and was upgraded while the blob store could not list `revocations/`. The replicas answered 503 until it could.

**Cause.** After a loss, a replica [lets nobody in until the log holds the stored revocations again](bug-accepted-data-loss-undoes-a-revocation.md). The older version does not restore them, and writes no mark that says so.

**Fix.** None is possible without letting a revoked token in. In one run, a cluster of older replicas accepts a loss, and is upgraded during an outage of the blob store. In another run, two of the three replicas were upgraded first. They revoked a token while the third was cut off, stored the copy, and were lost. The third then accepts the loss, and is upgraded during the same outage. Its disk is the same in both runs, because the revocation was among the lost entries. So if it serves in the first run, it serves the revoked token in the second. One successful read of the blob store by any upgraded replica ends the wait for good.

**Test.** The case.

**Attempt to break it.** None yet.

**Cost.** None.
