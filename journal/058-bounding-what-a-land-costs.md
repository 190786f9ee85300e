# 58. Bounding what a land costs a replica

This replaces the limit on folder bytes in [023](023-long-lands-in-the-log.md).

## What holds today

- A land's cost is its *rows* and the bytes of its paths and messages (`LandCost`). A row is a changed file, or a distinct
  folder above one. A land of more than 300,000 rows or 64 MiB is `too_large`. An import splits a larger commit. A restore
  has no limit.
- The path index and path history use keys of 32 bytes, whatever the length of the path.
- Each log entry states the memory that applying it takes, and the log ends a batch at 8 MiB of that.
- A page of a file list ends at 4,096 changes or 1 MiB. The feed carries a file list only if it is one page. Checkpoints
  and views are sized by *weight*, in which a very long path counts as several changes.
- Derivation reads a page at a time, and updates a tree 4,096 rows at a time.
- A caller may have 65,536 rows in the log through one replica. The rows stay charged after the answer, for up to 10 s,
  while that replica is behind with flushing or with deriving trees.
- Lands of more than 32,768 rows take turns across the whole cluster, so a small land waits behind at most one of them.

## The problem

The limits counted the bytes of a request. But every folder had an index row under its full path, so a land of 33 KB with
paths 2,040 folders deep wrote 32 MiB of keys. The log cut its batches by the size of the entries, so one batch could hold
hundreds of such lands. An outside test of 914f062 found that 250 of them aborted all three replicas, and that replaying the
log aborted them again. One land of a million files in new folders took 4.8 GB and stopped all other lands for 7 s.

## Index keys

1. *A hash of the whole path.* Hashing every folder of a deep path is still quadratic, and the files of one folder would be
   scattered over the whole table. Not built.
2. *The folder's number and the name.* A key could still have 263 bytes, and a lookup would need the rows of all folders above
   it first. Path history would then depend on the index. Not built.
3. *A chained hash.* The key is 7 bytes of the folder's hash, followed by 24 bytes of BLAKE3 over the name, keyed with the
   folder's key. The work is linear in the length of the path, and the entries of a folder stay together on disk. We chose
   this. With only 16 bytes for the name, a writer could find two names with one key in about 2^64 steps.

The rule also walked from each file up to the root three times. It now makes a few passes over a list of the land's nodes.

## Ending a batch

The state machine could have applied only a prefix of a batch, and stopped when it had written enough. But the log's position
is stored atomically with each batch, so that would have changed the contract with the log. The proposer knows the cost
already, so it writes the cost into the entry's header.

## The limit

A verdict is one step, during which all other lands wait. It took about 0.5 s of CPU time for 296,000 rows. The limit leaves
room for a first commit of 200,000 files with their folders.

## Small memory was not enough

All figures are from one run each, with release builds, three replicas and one cache. Other work kept the load average between
39 and 107 on 32 cores, so the memory figures mean much more than the times. One token sent the attack to all three replicas,
and another token landed and read one small file at a time.

| Attack | Code | Largest replica | Slowest small land | Failed small requests | Load |
|---|---|---|---|---|---|
| 24 lands of 16,000 rows, 8 at once | 914f062 | 2,163 MiB | 3.0 s | 1 | 39 |
| | Fixed keys and batches | 290 MiB | 0.3 s | 0 | 64 |
| 250 such lands, 32 at once | Fixed keys and batches | 756 MiB | 3.0 s | 2 | 58 |
| | Also rows charged until derived | 743 MiB | 3.0 s | 1 | 49 |
| | Also charged until flushed, and turns | 644 MiB | 1.1 s | 0 | 107 |
| 9 lands of 149,000 files in new folders, 9 at once | Rows charged until derived | 936 MiB | 2.9 s | 0 | 95 |
| | Also charged until flushed, and turns | 739 MiB | 0.7 s | 0 | 92 |
| 12 lands of 296,000 rows in deep paths, 9 at once | Rows charged until derived | 832 MiB | 3.0 s | 1 | 58 |
| | Also charged until flushed, and turns | 598 MiB | 3.0 s | 7 | 104 |
| | The same mechanism, run again at a lower load | 672 MiB | 0.8 s | 0 | 45 |

Our first guess was that small lands waited for derivation or for the disk, so we charged rows until they were derived. That
changed little, and moving the cluster to tmpfs did not help either. Reading the code showed two other waits:

- Applying is faster than flushing. The write buffer reached its limit, and the applying thread then waited for two whole
  flushes. Now the writer's rows stay charged while more than 80 MiB is unflushed, well before that limit.
- Each replica limited only its own proposals, so three large verdicts could stand in the log one after another. Now a large
  land's entry names the *turn* that its proposer last saw. The state machine applies one entry in each turn, and refuses the
  others unread. Their proposers try again after they have applied that turn, and by then the small lands that came meanwhile
  are ahead in the log. The turn is only a counter, so no clock enters the state.

The row cache also took in every flushed row, which cost about 7% of a replica's CPU time during these attacks and evicted the
rows that ordinary lands use. It now only refreshes rows that it already holds.

## What is left

- One verdict of the largest size still stops other lands for its half second of CPU time. On a machine that is
  oversubscribed three times, single verdicts took over 2.5 s, and small lands timed out. Marking paths in the index as the
  fragments arrive would remove that pause, at a cost to every small land ([023](023-long-lands-in-the-log.md)).
- An administrator's lands could run ahead of derivation, so that an import was not slowed down. That exception [has been removed](bugs/an-administrators-lands-outrun-derivation.md).
