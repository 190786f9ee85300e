# 558. What the rules of 0.4.0 cost, and what fresh seeds found

## What holds today

The standard burst is as fast as in release 0.3.0. Of 1,000 fresh seeds of the random day, one showed a small fault that 0.3.0 has too, and one showed a gap in the model.

## The standard burst

Release 0.3.0 and commit f977b0f0 ran alternately on a quiet machine with 32 AMD EPYC cores. The workload was `burst --scale 0.03 --bursts 2 --spacing-s 12 --seconds 28 --regions 3`, with `volatile` and the seeds 4100 to 4102.
A run has 600 jobs in its bursts. Every answer was checked, and none was wrong.

| Measurement, ms | 0.3.0 | f977b0f0 |
|---|---|---|
| Job p50 | 142, 150, 135 | 126, 138, **145** |
| Job p99 | 448, 379, 350 | 325, 349, **365** |
| CPU time for a job | 328, 321, 280 | 272, 301, **302** |
| Land p50 | 8.3, 9.3, 8.2 | 7.4, 8.4, **9.4** |
| Land p99 | 40, 40, 30 | 29, 32, **46** |

The ranges overlap, so this shows neither a gain nor a loss. The guard against Git, which adds about 35 system calls to a checkout, does not show.
A job that names no method now writes plain files, which costs more CPU time than the overlay that it got before. That was not measured again.

## The size of the code

The rules were expected to delete about 4,600 lines. The crates' source fell by only about 1,000, from 170,628 lines.
The rules on old programs, ignored files, Git pushes and backups each removed 400 to 1,200 lines. But the mount's held pages, times and inode numbers added about 1,400, and moving sign-in and the upkeep of stores behind traits added about 500.
Two deletions went too far, and came back in part: [the completion of a store's copy](547-a-covered-folder-completes-its-copy.md), and [the search for processes in a reused folder](537-reuse-replaces-the-folder.md).

## Fresh seeds

| Test | Code | Seeds | Failures |
|---|---|---|---|
| The random day, in a plain checkout, an overlay and a mount by turns | f977b0f0 | 910000 to 910999 | 2 |
| The random day | 6d47fa6b | 491 | 0 |
| The search for lost work | 6d47fa6b to d10ab217 | 127 | 2, both mended and now in CI |

- **910157 was the model.** A colleague's words followed a local rename into a file that the next commit made binary. The pull stopped there, and the user kept the binary file. A binary patch shows no words, so the model missed that choice. The seed is now a test.
- **910271 is the product.** The trunk moves a binary file, which the user has deleted, to the path of an ignored file. `pull --abort` then moves the ignored file to `.trunkline/displaced`, and says so. No byte is lost. It is a known issue, with a case.
- A first sweep ran at the lowest priority beside the full tests, and was stopped. Its replicas got so little CPU time that the first land of seed 910007 timed out. That seed passed in the sweep above.
