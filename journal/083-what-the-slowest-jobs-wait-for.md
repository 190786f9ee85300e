# 83. What the slowest jobs of the standard burst wait for

## What holds today

The slowest jobs of the standard burst wait for their own machine's two cores. They do not wait for the land, for a regional cache or for a connection.
We therefore changed nothing on the way from the land to the node cache, except that [imported files are smaller](084-fewer-bytes-for-a-crowded-region.md).
A lower p99 must come from less CPU time for each job on the CI machine.

## The problem

The standard burst's p99 was 0.50 to 0.64 s, and the target was 0.41 s. We suspected the node cache's cold start, handshakes, the round trips before the first fetch, and the jobs that wait for the land.

## Which jobs are slow

We went through the records of `burst-1` and `burst-2` at commit 1921329 (`b393457:reports/fleet/1921329/README.md`). Together they have 3,370 jobs and a p99 of 577 ms.

| Kind of job | Among all 3,370 | Among the slowest 33 | The p99 of all other jobs |
|---|---|---|---|
| Other jobs ran on its machine for at least half of its time | 836 | **32** | 411 ms |
| It names 4,000 scattered files | 153 | **16** | 495 ms |
| It is the first job on an empty machine | 60 | 1 | 561 ms |
| It waited over 10 ms for the land | 4 | 0 | 577 ms |

The first row is partly an effect and not a cause, because a slow job is more likely to meet another. On average, each of the slowest 33 jobs shared its machine with 1.9 other jobs.
It waited 1 ms for the land, took 359 ms to check out, and read for 379 ms. Reading uses no network.

| Jobs that had their machine to themselves | Jobs | Fetched | Checkout, mean | Reading, mean | p99 |
|---|---|---|---|---|---|
| Whole projects | 2,085 | 6.0 MB | 76 ms | 96 ms | 286 ms |
| Whole projects, on an empty machine | 36 | 12.9 MB | 190 ms | 97 ms | 431 ms |
| Scattered files | 86 | 11.5 MB | 139 ms | 191 ms | 492 ms |

## Where a checkout's time goes

These figures are for commit 594836e on a virtual machine with 2 cores. One other machine ran a replica and two regional caches. Each figure is the median of six checkouts, and includes starting the command.

| Checkout | Time |
|---|---|
| One file, with a running node cache | 18 ms |
| One file, including the node cache's start and all its handshakes | 43 ms |
| 4,000 files of whole projects, all cached | 29 ms |
| 4,000 scattered files, all cached | 47 ms |
| 4,000 files of whole projects, none cached | 174 and 187 ms, in two series |
| The same, including the node cache's start | 209 ms |

A cold start thus costs about 25 ms. The manifest, the image and the mount of an ordinary job together take about 11 ms more than a checkout of one file.
Streaming the manifest could save only a part of those 11 ms.

We also profiled one CI machine for 35 s of the standard burst, which covered 32 jobs. The profiler's own cost is included.

| CPU time for one job | ms |
|---|---|
| The job's reader | 123 |
| Fetching, unpacking and writing contents. This also counts the replayer's own runtime | 103 |
| *Of that: decompressing; hashing; receiving from the socket; decrypting* | *21; 9; 4; 1* |
| Preloading, unmounting and evicting | 98 |
| The tunnel that carries the virtual machine's network traffic | 34 |
| The commands `checkout` and `release` | 20 |

No function of the client library, HTTP/2 or TLS took more than 1.4 ms.

## What we tried

| Idea | Result | Verdict |
|---|---|---|
| Let a server's TLS layer take 256 KiB at a time instead of 64 KiB, for fewer and fuller packets | On two machines, a checkout of 11 MB took 104 and 102 ms, against 102 and 104 ms. The machines received as many packets as before | Dropped. It would also hold more memory for each stalled reader |
| Denser compression | The same checkout took 102 and 104 ms, against 104 and 110 ms | Kept, for [a crowded region](084-fewer-bytes-for-a-crowded-region.md) |
| Better eviction, or fetching popular projects ahead | [Simulated](084-fewer-bytes-for-a-crowded-region.md#a-better-node-cache). Even knowing each project's true popularity, eviction saves 15% of the bytes. Scattered jobs gain nothing | Not built |
| Follow the feed, and fetch new versions of cached files ahead | Jobs that found nearly all their files cached fetched 0.4 MB on average, including the manifest | Not built |
| Keep connections warm, or start the node cache ahead | It saves at most 25 ms, for one of the slowest 33 jobs | Not built |

**A wrong guess:** the tunnel's packets averaged 35 KB where 60 KB would fit, and we blamed the size of the TLS layer's writes. Larger writes changed nothing.
