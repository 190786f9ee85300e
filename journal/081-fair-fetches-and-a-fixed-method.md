# 81. Fair fetches, the charge for an overlay, and a method that other jobs cannot change

## What holds today

- A node cache shares the bytes that are being fetched fairly among containers. One container may have 256 MiB in flight, and all together 512 MiB.
- A shared node cache charges an overlay for its image, for the whole file of each segment that the image reads from, and for its files in memory.
- A job that finds a quota held by other checkouts waits up to 4 s, and then exits 75. It does not get plain files instead.

## The problem

[The review of the shared node cache](065-shared-node-cache.md#an-independent-review) left two gaps. All fetches waited in one queue, so a job whose requests stalled could stop all other fetches.
And an overlay was charged only for its files' sizes, although a file of one byte keeps a whole segment's file alive.

We also read every place at which a checkout falls back to plain files. A job's method must not depend on what other jobs are doing, because a script that works with one method may fail with the other.

| Cause | Before | Now |
|---|---|---|
| The node cache's memory is full | An overlay, whose contents lie on the disk | The same |
| The job's own files exceed its quota, or need too many open files | Plain files | The same. This depends only on the job |
| Other checkouts hold the quota of overlays or of disk space | Plain files | A wait, and then a retryable error |
| The system refuses the mount | Plain files, and a line in the log | The same |

The last row can still depend on other jobs, if they have filled the disk or used up the open files. We kept that fallback, because the job can then still run.

## Options for fair fetches

| Option | Verdict |
|---|---|
| Let containers take turns in the one queue | Not built. A container whose requests stall would still come to hold all the bytes |
| **The servers' `FairPool`, with one caller for each user and mount namespace** | Chosen. A lone container may have as many bytes in flight as before, and room is always left for a newcomer |

The price is that the bound on a shared node cache's heap for fetches doubles. Jobs that run as one user in one mount namespace count as one caller, so nothing changes for a private node cache.
We did not measure the speed of this change. A job that joins another job's fetch still waits for that fetch.

## The charge for an overlay

Which segments an overlay reads from is known only after the fetch, so the charge grows at that point. The layout of the segments depends on earlier jobs.
If the larger charge does not fit, the checkout therefore fails, and does not fall back to plain files. That needs segments which fill half of the cache's disk.

A test shows that the charge includes the image and the whole segment. No test drives a job into that refusal.
