# 70. A crowded region: serving a congested link in order, and sending fewer bytes

## What holds today

- While a regional cache's network link is congested, the cache sends only a few responses of each token at a time, in the order of their requests. The first 256 KiB of a response never wait.
- The cache detects congestion by probing a replica and a peer every 20 ms while it is busy. If both answer 10 ms later than usual, the number of concurrent responses falls, down to two. Otherwise it rises.
- Every server socket holds at most 128 KiB that have not been sent (`TCP_NOTSENT_LOWAT`). Without that limit, whole responses go into the kernel's buffers at once, and their order has no effect.
- Contents are still compressed once, one file at a time. Lands use zstd level 3, and [imports now use level 7](084-fewer-bytes-for-a-crowded-region.md). The last table below says that jobs fetch 1.8 times the bytes that they need. That entry shows that the figure was an error of measurement.

The change is commit 34b7513. The report (`b393457:reports/crowded.txt`) has every run.

## The problem

The benchmark `crowded` sends many CI jobs to few regional caches. On one set of machines it had a p99 of 7.5 s, and small lands took 4 s. On ours it had 2.3 s, with the caches near the limit of their network. We reproduced the slow case by capping each cache's bandwidth.

All runs here had 35 CI machines of 2 cores, two caches of 4 cores, one replica with a folder as its blob store, and no delay between them. Each figure is one run, and all runs played the same trace from the same
snapshot of the replica. The 350 jobs fetch about 4.1 GB. With a cap of 175 MB/s for each cache that takes 11.8 s, and the jobs arrive within 10 s. So the last jobs must wait about 2 s whatever the cache does.
They waited 12 s. TCP gives each machine an equal share of the link, so a machine with a dozen jobs ends long after the others.

## The order of responses

| Two caches, capped at 175 MB/s | Jobs, p50 | Jobs, p99 | Small lands, p99 |
|---|---|---|---|
| All responses at once, with the old and the new node cache | 2.8 and 2.2 s | 12.1 and 11.8 s | 1,699 and 1,018 ms |
| Four at a time, without `TCP_NOTSENT_LOWAT` | 2.6 s | 10.4 s | 1,014 ms |
| Four at a time | 2.5 s | 5.1 s | 321 ms |
| Two at a time | 3.1 s | 4.6 s | 79 ms |
| **Adaptive, with the new node cache** | 2.4 s | **3.5 s** | **115 ms** |

The second row shows that the kernel's buffers hide the queue from the cache. A response of a few megabytes disappears into its socket at once, and the next response starts.

A fixed limit looked like the answer until we removed the cap. A busy CI machine takes only 100 to 150 MB/s from one cache, so two responses leave most of a fast link idle.

| No cap; all 35 machines on one cache; overlapping bursts | Highest rate | Jobs, p99 | Small lands, p99 |
|---|---|---|---|
| All responses at once | 658 MB/s | 1.89 s | 146 ms |
| Two at a time | 315 MB/s | 11.3 s | 29 ms |
| Three at a time | 358 MB/s | 6.6 s | 45 ms |
| **Adaptive** | 765 MB/s | **1.67 s** | **45 ms** |

The right limit depends on the link and on the readers, so the cache must measure it. We considered three signals, and built the last.

| Signal | Verdict |
|---|---|
| A socket that refuses writes | A slow reader and a full link look the same |
| The kernel's round-trip time for each client | It also rises when the client's own machine is busy |
| **The delay of a probe to a replica and to a peer** | It measures what a forwarded land would suffer. The two probes share only the cache's own link, so a delay in both points to that link |

If no node can be probed, or if all readers have stalled, the limit rises. A waiting response sends one batch a second, because a client moves to another cache after 3 s of silence.

| No cap, two caches | Before | After |
|---|---|---|
| The standard burst, p99 | 468 ms | 422 ms |
| `crowded`, p99 | 1.12 s | 1.07 s |
| `crowded` with one of the two caches killed in mid-burst, p99 | Not run | 1.60 s |
| Bytes for a job of `crowded` | 12.8 MB | 12.8 MB |
| Jobs a second for each cache core, in the run with one cache | 8.3 | 8.3 |
| The same, with the cap and two caches | 2.7 | 3.4 |
| The caches' CPU time in a whole run: standard burst; `crowded`; one cache | 17.1; 14.3; 16.2 s | 19.0; 16.4; 16.0 s |

Without a cap the caches keep up with the arriving jobs, so the jobs a second for each core cannot differ. The caches used 11 and 15% more CPU in the two lighter runs. Smaller writes to the sockets and the probes are the likely causes, and we did not separate them.
The cache's process used at most 2.2 of its 4 cores, so we did not try to make it copy fewer bytes.

The killed cache was a process on a live machine, so clients saw their connections reset at once. The surviving cache served the rest of the burst, and no job failed. We did not time a cache that falls silent.

## Sending fewer bytes

We compressed the files under 1 MiB of two real repositories, and 12,000 generated files. A random fifth of the files trained the dictionaries, and the rest were measured. The table gives bytes as a share of today's.

| | `facebook/sapling` | `jj-vcs/jj` | Generated | Compression speed, Sapling |
|---|---|---|---|---|
| Each file at level 3, as today | 100% (3.09 times) | 100% (3.90) | 100% (3.15) | 171 MB/s |
| Level 9 | 94% | 92% | 87% | 39 MB/s |
| Level 19 | 92% | 89% | 85% | 3 MB/s |
| A dictionary of 110 KiB, level 3 | 91% | 88% | 99% | 152 MB/s |
| A dictionary of 110 KiB, level 9 | 83% | 78% | 92% | 30 MB/s |
| A dictionary of 1 MiB, level 19 | 74% | 69% | 86% | 1 MB/s |
| Files joined into frames of 1 MiB, level 3 | 82% | 86% | 98% | 248 MB/s |
| The same for every ninth file, as one of nine caches would send them | 87% | 88% | 98% | 259 MB/s |

Generated files mislead in both directions. They gain twice as much from a higher level as real code does, and nothing from sharing between files.

| Way | Bytes a job | `crowded`, p99 | Verdict |
|---|---|---|---|
| None | 12.8 MB | 1.12 s | |
| **Built:** the caches compress again at level 9 (6544e50, removed in f82d2a0) | 11.1 MB | 1.10 s | Removed. It would save only 6 to 8% on real code. We did not run it with the cap, where it should gain more |
| **Built:** [node caches that hold contents compressed](067-one-copy-of-each-file.md) (34af32b, removed in b51988e) | | | Removed, because jobs took twice as long to read |
| Node caches of 3.15 times the size. Compressed node caches could save no more than this | 11.3 MB | 1.19 s | We had expected over 40%, because jobs fetch 1.8 times the bytes that their machine has never read. We did not find out why the saving is so small |
| Frames of joined files | | | Not built. A cache would compress 40 MB for each job, which is about 160 ms of CPU against today's 40 ms for everything |
| A dictionary | | | Not built. It is the best way for real code, but every client would need the right dictionary, and the benchmark could not show its gain |
| Deltas against a machine's older version | | | Not built. At 400 files a second, a minute of lands touches at most 12% of the files, and a machine must also hold the old version |
| Machines that serve their neighbours | | | Not built. Each CI machine would need a certificate and an open port, and its two cores are the bottleneck when the caches' network is not |

If bytes become the limit in a real fleet, add caches first. A dictionary at level 9 is the next step, and would save about a fifth.
