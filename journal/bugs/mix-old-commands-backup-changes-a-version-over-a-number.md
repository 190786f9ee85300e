# A backup by release 0.2.0 changed what a version over a number means

Tier 1.

- **Found by:** an independent test of mixed releases.
- **How it showed:** A job of 0.2.0 backed up an upgraded cluster, and exited with 0. After a restore, `3+d2` held a parent that had landed and been backed out.
- **Cause:** A backup decodes each record and encodes it again, which dropped [the version's mark](../376-a-version-keeps-its-meaning.md). A comparison of both releases found more that such a job drops:
  `kept_chunks` and `repeats` of a tombstone, the standings of drafts, and the serials of revocations. It also knows no new keys of waived chunks, and reads no single position of the log.
- **Fix:** From feature level 6, each node refuses the call `voided-events` to a caller of protocol 6. Every backup begins with that call, and nothing else makes it. A cache of 0.2.0 drops the same fields, and is refused as well.
  A refusal only for the records that have a new field would have missed the standings, for which the old job never asks.
- **Cost:** A backup job fails until it and its caches are upgraded. The message says so.
- **What is left:** A run that began before the level rose is not stopped. To miss a mark, it must stall within its first five requests until the last node is upgraded and a stack is saved. Its later calls are those of ordinary commands.
  An attempt to show this held the job at its first request for the destination's tombstones. That is too late: the backup lacked the later stack altogether. [Holding an earlier request shows it](mix-stalled-old-backup-changes-a-version-over-a-number.md).
- **Test:** `an_old_job_is_refused_by_an_upgraded_cluster_and_a_new_job_continues_its_backup`.
