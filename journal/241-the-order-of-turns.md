# 241. The order in which checkouts get memory

## What holds today

Checkouts that wait for memory go in the order of a deadline. That is their arrival plus about 5 s for each 60,000 files, and 15 s at most.
On an overloaded machine, this **halves the worst scaled time and the median, and makes the slowest job, a large one, 40% slower.** It saves no CPU time, and changes nothing while the memory has room.

## The problem

In a burst on 4 cores, small jobs waited 8 s behind large ones, for which the memory had to drain. The benchmark's time limits grow with a job's size, so the small jobs set the scaled p99.

## Results

A script replayed jobs of `halyard` on 4 cores, with 3 million files, 4 GiB for trees, warm bundles and no lands. It compared each job's fingerprint with that of its first run.
Other programs shared the cores. The cells give seconds for 20 jobs in 10 s, in three alternating runs. The *scaled* time divides a larger job's time by its size over 60,000 files.

| Order | Worst scaled time | Median | Slowest job |
|---|---|---|---|
| Arrival | 13.2, 10.3, 10.4 | 10.1, 6.4, 7.6 | 13.8, 10.7, 11.4 |
| **Deadline** | 5.3, 5.7, 6.6 | 2.3, 3.3, 3.8 | 15.4, 17.0, 17.4 |
| Deadline, and all cores look up a large overlay's files | 5.5, 6.4, 5.5 | 4.0, 3.2, 2.6 | 15.2, 15.9, 15.0 |

With 26 jobs, one run each gave a worst scaled time of 23.4 and 9.3 s, a median of 21.0 and 3.5 s, and a slowest job of 31.0 and 32.2 s. With 13 smaller jobs, the worst scaled time was only 2.0 s in the order of arrival.
We tried only this one slack, and did not run `halyard` or `dense` with it.

## What failed

The cores idled for 20 to 38% of a burst, because two large jobs fill the memory and each reads on one thread. We expected both of these to win that time back. They are in commit 9c065d8a.

- **Letting any tree that fits pass one that does not** made the large jobs wait longer still. Under heavy load from other programs, the worst scaled times were 9.9 and 12.7 s for 20 and 26 jobs, against 6.9 and 9.5 s. That load varied, so the comparison is weak.
- **Looking up a large overlay's files on all cores** took 0.35 s of CPU time from the reader, and added 0.55 s to the node cache. It gained less than a tenth.
