# 175. `halyard` on separate machines

## What holds today

[Entry 210](210-halyard-after-the-redesign.md) has newer runs. These were the findings at the time:

- **The target of 4 s is missed by far.** With four caches and peers, `halyard` has a p50 of 4.3 s and a p99 of 30 s.
- With four caches, the limit is the CI machine. A job costs it 4.6 s of CPU, and a burst brings its 4 cores 1.3 jobs a second.
- Two caches for 66 machines were not enough. Their CPU ran out before their links did.

## The question

On one machine, a job of `halyard` takes 8.9 MB from its regional cache, beside 21 MB of prewarming. Loopback has no limit, and five CI machines share one kernel there.
Do two regional caches of 4 cores, on real links, serve their 66 CI machines with a p99 of 4 s, while a fifth of those prewarm? If not, is the limit the link, the cache's CPU or the CI machine?
Two caches are the fewest with which one can be lost in mid-burst.

## Conditions

66 CI machines with 4 cores and 16 GiB were 40 ms from the replicas. The repository had 3 million files, and 770 writers landed 80 changes a second. Packets had up to 60,000 bytes.
The network's tunnels and the host took over a third of each cache's cores under load, and a cache sent at most 450 to 600 MB/s. The machines' speeds differed by up to a factor of two.
One machine ran all three replicas, with the blob store in a folder in its memory. New machines ran `prewarm --timeout 9s`. Each row is one run, and the versions did not alternate.

## `halyard`

| Run | Code | Caches | p50 | p99 | Jobs that timed out | Lands' p99 | Checked |
|---|---|---|---|---|---|---|---|
| 1 | 0.1.0, with the head in the caches' memory | 2 | 83 s | None | 706 of 1,844 | 832 ms | No |
| 2 | 68cd39a0 | 2 | 101 s | None | 1,534 of 3,458 | 3,320 ms | No |
| 3 | With the queue of [entry 178](178-manifests-under-overload.md), and [groups](176-blob-groups.md) | 2 | 14 s | None | 85 of 2,349 | Not recorded | No |
| 4 | The same, with [peers](177-peers.md) | 4 | 4.1 s | 40 s | 0 | Not recorded | No |
| 5 | All of entry 178, with peers and without groups | 4 | 3.7 s | 32 s | 0 | 74 ms | Yes |
| 6 | With groups and without peers. A cache is killed in the second burst | 4 | 4.1 s | 37 s | 0 | 130 ms | Yes |
| 7 | Final peers, without groups. A cache is killed in the second burst | 4 | 4.3 s | 30 s | 0 | 89 ms | Yes |

Runs 1 and 2 had three bursts and a time limit of 120 s for 60,000 files. The others had two bursts, and limits of 40 s in runs 3 and 4 and 60 s afterwards. No checked run had a wrong answer.

The unchecked runs were my mistakes or accidents. I stopped run 1 when only 35 machines had finished. In run 2, lands arrived after the audit had read the log. In run 3 a writer's machine was lost, and the warm-up had not quite ended.
I deleted run 4's audit before I had copied it. Runs 5 and 6 each lack the record of one CI machine, which was lost later, and their figures are those of the other 65.

## What it showed

- **Five machines had hidden a collapse.** It needs a backlog of about a hundred manifests at one cache. Entry 178 has the cause.
- **I had expected the links to be the limit.** In run 3 each cache sent only 130 to 310 MB/s, with all its CPU in use. About 60% of that CPU went to manifests.
- **With four caches, they are not the limit.** In run 5 they used 1.4 of 4 cores in the bursts, and a job cost them 0.083 s beyond the lands. Merely reading a job's files had a p99 of 15 s, because the machine's cores were full.
- **Nine seconds of prewarming brought about 0.3 GB with peers, and 0.55 GB without,** far from 2 GB. A machine has one request under way, and a cache pauses it for every background job.
- **A far cache's restart is bound by round trips.** Checking its share took over 100 s at 40 ms, and about 30 s without that delay.

## What to do next

1. Cut the job's CPU on its machine. Nothing in the tiers can reach 4 s before that.
2. Repeat run 3 with the final code, which has not run on two caches.
3. Let machines keep tree nodes, as [entry 149](149-manifests-from-cached-pieces.md) describes. That is the way to 33 machines for each cache.
4. Overlap prewarming's requests.
5. Run with packets of 1,500 bytes, and run `single-use` with 0.1.0. Neither was done.
