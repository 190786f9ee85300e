# 127. Retain stored contents, and seal the store's folder

**What holds today.** The replicas keep a content for 10 minutes after the blob store has acknowledged it. The leader then reads it back, puts it again if
it is missing or damaged, and only then lets the replicas drop it. A store in a folder must also hold the newest *seal*, a numbered file that the log records.

## The problem

The replicas dropped a content half a second after its put. Two faults turned that into a lost land.

- SeaweedFS 4.18 acknowledges before it syncs. A simulated power cut lost all 300 files of an acknowledged land.
- While a folder's volume was unmounted, an old copy beneath the mount point took a content, which went out of sight when the volume returned.

In both, an acknowledgement was believed at once, and never checked.

## Options

None of the rejected options was built. Their numbers are computed from the rates in [Performance](../docs/reference/performance.md).

| Option | Why not, or why |
|---|---|
| Read back at once | The store answers from memory, so this proves nothing |
| Delay the existing mark by ten minutes | No change to the state. But the contents would count as backlog, so 4 GiB in ten minutes (7 MB/s) would become the ceiling for lands and imports. A new leader would put ten minutes of contents again: 240,000 objects at the peak rate, or 23 minutes on Garage |
| Move stored contents to a table of their own | Applying would write every byte a second time |
| **A third status, *retained*** | The row stays where it is. The mark moves its size from the backlog to a total of its own, and a later command releases it. Each object costs one small marker row and one read of the store |

Retention yields to lands. Above half of `backlog_bytes_max`, the oldest contents are read back and released at once. At the peak of 80 lands per second,
20 minutes hold about 1.3 GB, which is below that. A fast import gets a shorter window, which [has a floor for buckets](bugs/log-an-acknowledged-put-was-never-checked.md). Puts wait only if reading back falls behind by the other half.

Caches do not get retained contents from their first question to a replica. Otherwise cold reads of the last 20 minutes would move from the blob store to the voters.
The replicas' full search does serve them, so a content that the store has lost stays readable until it is put again.

## Measured

A simulated power cut of SeaweedFS 4.18, four seconds after a land of 300 files, lost all 300 with 0.1.0 and none with this change. Each was one run.

The leader read 37,000 contents of 2 KB back from a folder in 1.1 s. That is over twice the best rate at which a folder has taken contents, so the steps of reading back are not pipelined.

The rate of lands was compared only on a machine that other work overloaded. With 1,500 lands offered per second for 15 s, 0.1.0 accepted 1,488 and 795 per second, and this change 1,461 and 1,181.
The noise is larger than any difference. Those runs were too short to release anything, and no import was measured.

## A wrong guess: retention alone ends the old copy

It does only if the volume returns within ten minutes. After that, the read-back succeeds against the same old copy. No file that is fixed at bootstrapping can tell a copy from its
original, and the records under `positions/` cannot either, because the leader would add newer ones to the copy. The seal is a counter that may only be advanced in a folder that holds its last value.
It is part of the folder's existing mark, so it guards drafts, revocations and the log's records as well. A bucket has no mount point, and gets no seal.

An empty `founders` folder is accepted without a seal. That keeps the documented way to replace a lost store, and no copy of a store looks like that.

## What is left

- A draft's contents never pass through the log, so a store that does not sync can still lose a draft.
- A second blob store would add a put and a read-back for each store to the same two steps. The state would not change.
