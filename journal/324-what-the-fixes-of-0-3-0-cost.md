# What the fixes of 0.3.0 cost

## What holds today

In short runs, lands and jobs take about as long as in release 0.2.0.

## The method

Release 0.2.0 (128a5779) and the candidate ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores and 125 GiB.
Each run was `trunkline-bench run … --files 20000 --seed 7` with three workloads: `lands --seconds 10`, `ceiling --seconds 4`, and
`burst --scale 0.01 --bursts 2 --regions 3 --spacing-s 12 --seconds 28`. Every answer was checked, and none was wrong.

## Commit 45e13b59

| Measurement | 0.2.0 | 45e13b59 |
|---|---|---|
| Land p50, ms | 4.4, 4.5, 4.7 | 4.2, **5.1, 5.1** |
| Land p99, ms | 17.7, 19.8, 25.5 | 17.8, 18.6, 20.4 |
| Lands a second | 8,617, 5,316, 9,922 | 9,046, 9,302, 9,594 |
| Job p99, ms | 75, 81, 73 | 72, 73, 68 |
| Worst job, ms | 81, 85, 79 | 78, **133**, 79 |
| CPU time for a job, ms | 62.9, 67.0, 61.6 | 64.1, 64.1, 62.3 |
| Whole run, s | 149, 145, 150 | **156, 158, 151** |

The rate of lands varies too much to show a gain. The whole run took 4.7% longer, for an unknown reason.

## Commit a7ce6f0d

These runs had two workloads, with their data in memory: `burst --scale 0.1 --bursts 1 --regions 3 --seed 7`, which has 1,040 jobs, and `lands --seconds 10 --files 20000 --seed 7`. No job was wrong or failed.

| Measurement, ms | 0.2.0 | a7ce6f0d |
|---|---|---|
| Job p50 | 15,053, 1,415, 1,798 | 1,785, 1,551, 1,228 |
| Job p99 | 21,368, 4,411, 5,410 | 4,633, 4,938, 4,302 |
| Worst job | 23,035, 5,298, 5,722 | 5,709, **6,376, 6,051** |
| CPU time for a job | 724, 342, 358 | 355, 357, 344 |
| Land p99 during the burst | 14,879, 1,014, 1,399 | **1,538, 1,763**, 1,242 |
| Land p50 | 4.4, 5.0, 4.7 | 4.4, 4.6, 4.8 |
| Land p99 | 17.4, 18.2, 15.5 | 16.5, 17.7, **19.1** |

The first run of 0.2.0 is an outlier with no known cause. The full-size burst needs more open files than that machine's limit of 20,000, and a burst at scale 0.2 timed out.

## Commit 22c09187

These runs had the same two workloads, on another machine of the same kind. No job was wrong or failed.

| Measurement, ms | 0.2.0 | 22c09187 |
|---|---|---|
| Job p50 | 18,156, 3,392, 3,190 | 3,365, 2,022, 1,741 |
| Job p99 | 23,858, 7,843, 7,361 | 7,818, 6,313, 5,145 |
| Worst job | 25,315, 9,038, 8,263 | 8,552, 7,052, 5,848 |
| CPU time for a job | 811, 405, 409 | 402, 375, 353 |
| Land p99 during the burst | 17,949, 4,133, 2,162 | 4,343, 1,838, 1,048 |
| Land p50 | 3.9, 4.2, 4.5 | 4.3, 4.2, 3.9 |
| Land p99 | 16.7, 17.1, 19.1 | 19.0, **20.8**, 17.5 |
| Worst land | 95.9, 76.5, 83.8 | **107.3**, 74.3, 87.0 |

The first run is an outlier again, so the cause is probably a cold machine. Job times fell from run to run, and the candidate always ran second, so the burst shows no gain.

## Commit bdf5a5e5

These runs had the same two workloads, after one untimed run of each commit. No job was wrong or failed. "Land" means the workload `lands`.

| Measurement, ms | 0.2.0 | bdf5a5e5 |
|---|---|---|
| Job p50 | 2,583, 3,336, 2,218 | 1,653, 1,916, 1,679 |
| Job p99 | 6,137, 8,482, 5,962 | 4,714, 5,623, 5,229 |
| Worst job | 7,797, 9,093, 7,610 | 6,284, 6,115, 5,579 |
| Land p99 during the burst | 2,285, 4,351, 2,375 | 1,278, 1,211, 806 |
| The land that starts the burst | 5.7, 4.8, 7.3 | **12.6, 9.5, 20.4** |
| Land p50 | 4.0, 4.5, 3.8 | 4.2, 4.0, 3.6 |
| Land p99 | 18.0, 19.0, 17.9 | 17.2, **20.7**, 15.9 |
| Worst land | 88, 85, 78 | **96, 108**, 77 |

The candidate always ran second, so its shorter jobs prove no gain. The land that starts the burst is one sample in each run.
These workloads do not measure the round trip that a working copy's land now makes for a replica's clock.
