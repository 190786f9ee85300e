# 242. A job on an empty machine

## What holds today

**A default job on an empty machine still costs up to a tenth more CPU time than in release 0.1.0.** Nothing that was tried here lowered that.

## The profile

These are seconds of CPU time for 60,000 files, on 4 cores of a busy host.

| Work | s |
|---|---|
| Reading through a new overlay | 1.3 |
| Making and filling the files in the tmpfs | 1.1 |
| zstd | 0.7 |
| Receiving, planning and making folders | 0.5 |
| Freeing the overlay | 0.3 |
| BLAKE3 | 0.25 |
| Writing bundles | 0.2 |
| The listing and the commands | 0.25 |

Release 0.1.0 took 4.2 s there, so the target of 70% is 2.9 s. The overlay, the tmpfs, zstd and BLAKE3 alone take 3.65 s.
**The target is therefore out of reach with an overlay, one tmpfs file for each file, and one zstd frame for each content.**

## What failed

A throwaway C program made 60,000 files in a tmpfs, three times in each way.

| Way | CPU time, s |
|---|---|
| As the node cache does, on four threads | 0.99, 1.09, 1.13 |
| On one thread | 0.89, 0.95, 0.89 |
| With `O_EXCL` | 1.12, 1.05, 1.10 |
| With `O_EXCL`, from an open folder | 0.97, 1.12, 1.04 |
| With a table of descriptors for each thread | 0.98, 1.06, 0.88 |
| With all three | 0.92, 0.96, 1.00 |
| Without large pages | 1.05, 1.05, 1.16 |

The best of these would save a job 3%, so none was built.

We also guessed that zstd and the kernel drive each other out of the core's caches. Commit 33a2a1b2 unpacks a whole batch before it writes any file, and sizes the hash tables in advance.
The node cache then took 3.44, 3.12 and 3.40 s, against 3.45, 2.84 and 3.08 s, so that was undone.

Giving an empty machine's first job an image, as 0.1.0 does, would only move the cost to the second job, which would find no spare parts.
