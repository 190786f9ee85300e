# 208. A new machine's CPU, and faster prewarming

## What holds today

Prewarming has six requests under way. It also unpacks the most popular files into half of the node cache's memory, as the spare parts that a finished job would leave.

## The problem

A fifth of the machines are new at each burst, so they decide the p99. A first job of 60,000 files cost its node cache 2.7 s of CPU:

| Part | Share |
|---|---|
| Creating and writing the job's files | About 40% |
| Decompressing | About 22% |
| BLAKE3, once for each file | 8% |
| TLS, frames and bookkeeping | 11% |
| Page faults, a half of them in the row above | 6% |
| Writing bundles | 3% |

## What failed

I expected to find copies and double checks to remove. Each row gives three alternating runs of one such job.

| Attempt | CPU before, s | After, s |
|---|---|---|
| The allocator keeps freed memory for 10 s | 2.76, 2.72, 2.76 | 2.62, 2.64, 2.76 |
| Huge pages | The same | 2.74, 2.70, 3.02 |
| Reading TLS 128 KiB at a time, not 4 KiB, and a faster hash for sets of ids | 2.75, 2.57, 2.62 | 2.65, 2.60, 2.76 |

None shows a gain. The last was kept, because it is two lines and saves 40,000 system calls.

## What worked

The work cannot be made much smaller, but it can be done earlier. A prewarming machine's cores were idle.

| Change | Measure | Before | After |
|---|---|---|---|
| Six requests at once, and four responses at once on a cache instead of two | Prewarming 589 MB over loopback | 2.79, 2.10, 2.10 s | 1.19, 1.09, 1.06 s |
| Unpacking while prewarming | The node cache's CPU for the first job, of 70,000 files | 2.49, 2.56, 2.55 s | 0.66, 0.51, 0.56 s |
| | The same for the second job | 1.82, 1.91, 0.98 s | 1.39, 1.49, 0.38 s |

These ran on 400,000 files, where jobs share more than at the real size. For the second change, "before" is a node cache that was restarted after prewarming. Unpacking took about 7 s of CPU, and made the prewarming last 3.2 s on four cores.

Each page of 4,096 files becomes a tree, which is dropped at once. One large tree would need a rule for when to start it, and would be lost at the time limit. With pages, a job that arrives shares the cores with at most one page.

## What is left

Popularity counts folders, so prewarming fetches a folder's files that no build graph reads. A machine whose jobs all use plain checkouts unpacks files for nothing.
