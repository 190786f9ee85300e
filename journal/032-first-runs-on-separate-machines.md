# 32. What the first runs on separate machines changed

## What holds today

Each of the first runs on a fleet of machines found a problem that one machine had hidden. Machines differ
between fleets by more than most of our changes do, so only runs on the same machines can be compared.

## Background

We ran the standard burst at one tenth of its size. There were 95 CI machines of 2 cores, three replicas and three
Garage nodes. The three regions were 40 ms apart, and each had two 4-core caches. Each round found something that a
single machine had hidden. The reports are in `reports/fleet`, and the final figures are in
`docs/reference/performance.md`.

| Seen | Cause | Change | After |
|---|---|---|---|
| 11 of 565 jobs failed: "there is no object" | An interrupted PUT destroys a stored object in Garage | Multipart puts ([the story](010-interrupted-puts-in-garage.md)) | No job failed |
| A region made 4.0 origin reads for each content that it lacked, and read 1.5 times the bytes | Every region fetched each checkpoint's tree nodes, which came to 12 nodes and 6.4 KB for each land | Caches derive checkpoints from the feed, and check the root's id | 1.0 reads for each content. No tree node was fetched |
| Overlays were no faster than plain checkouts: a p99 of 586 against 580 ms, on 24 machines | The machines were 85% idle, so the p99 was set by one job's serial steps. An overlay had moved work into the job's one reading thread | The idle core preloads files, and similar jobs share an image ([more](029-checkout-methods.md)) | 492 to 508 ms against 646 ms for plain checkouts, on 95 machines |
| A cache restarted just before 10,000 small jobs. Its region had a p99 of 4.3 s, against 0.3 s elsewhere | The cache became the owner of its keys again with an empty memory. It read its disk one object at a time, and asked Garage for objects that its standby held | The cache fetches from the standby's memory | The p99 over all jobs fell from 4,120 to 714 ms. That region is still the slow one |
| In a completely cold far region, most jobs timed out at 30 s | With 256 requests at once and 40 ms of delay, the region read Garage at 2,400 objects a second. The burst needs nearly all 190,000 objects | Far regions fill from the first region's caches, in batches | No job failed. That region's p99 was 1.15 s |

## Wrong guesses

- **That queueing would set the p99.** We designed to save CPU, with fewer inodes and fewer copies. At one job a second
  a machine is mostly idle, so the first overlay saved CPU but no time. What helped was using the second core.
- **That trees were too small to matter between regions.** Checkpoints made trees rare, but not small, because a changed
  file rewrites its whole leaf node.
- **That the cold machines would be the tail.** Their jobs are quicker than the jobs that name 4,000 scattered files (at
  worst, a p99 of 540 against 810 ms). Those are 5% of all jobs, and so decide the p99.
- **Both of our corrections about the p99 went too far.** Most of the slowest jobs were ordinary ones
  [that ran at the same time as other jobs on their machine](038-overlapping-jobs-and-shared-images.md).

## Two runs that we threw away

- In the first cold-region run, every job in every region failed. The CI machines had a newer build than the caches. A
  message had gained a field without a new wire version, so the error said "malformed" instead of "upgrade". A test now
  pins the messages to the version. The cold region's rate above comes from that run, in which that region's own two
  caches had the new build.
- One standard burst began almost a minute after its scheduled time, because launching it on 110 machines took that
  long. The benchmark times each event from when it was due, so it rightly counted the wait. It counted 1,889 lands and
  jobs as failed. No answer was wrong. Later runs were launched well ahead.

## A second fleet, and runs that went wrong

We ran the same layout on other machines, where the same CI code was about 1.5 times slower.
[Decision 38](038-overlapping-jobs-and-shared-images.md#on-the-fleet) says what that showed. Our scripts ruined seven of
the 26 runs, and those are not in `reports/fleet`. One more run needed repair:

- **Three cold-region runs.** The script restarted a killed cache before the old process had released its port. So the
  region had no cache at all for some or all of each run, and 325 to 1,651 events failed. No answer was wrong. One run
  with a fixed script followed.
- **Four runs in which the auditing load generator began 20 to 40 s late**, because it was still busy with the previous
  run. One run was on 24 machines, and three were standard runs. That load generator also plays a region's writers, so
  their p99s were up to 23 s. The checker treated the head at that late start as the beginning of the run. So it
  reported earlier lands as lost, and lands on older bases as missed conflicts, 263 to 1,833 times in a run. All 20
  examples in each report are of those two kinds. We did not go through the rest.
- **Run 1** of the three reported runs began while 125 lands of a late run were still arriving. The checker counted
  5,633 wrong answers. We moved those lands into the record's starting state, with hashes from their own trace, and
  checked again. Eleven reports remain. All are for bases from before the start, where the checker knows only that a
  path was touched at some time. We compared each of the eleven verdicts with the two runs' logs, and each is right.

## Three fleets

Machines differ between fleets by more than our changes do, so only rows of the same fleet can be compared. The older
reports are in folders named after the servers' commit.

| Fleet | Code | Land-to-checkout p99, ms | Land p99 in the replicas' region, ms | Write-behind |
|---|---|---|---|---|
| First (`b393457:reports/fleet/828af61`) | 828af61 | 491, 496, 508 | 13 to 17 | Kept up |
| Second (`b393457:reports/fleet/afe2c68`), slower | 47acb38 on the CI machines | 786, 733, 759, 679 | | Fell behind |
| | afe2c68 | 871, 729, 785 | | Fell behind |
| | a9be91a on the CI machines | 591, 624, 606 | 31, 28, 21 | Fell behind |
| Third | 3d72733 | 517, 478, 503 | 15, 15, 28 | Kept up |

On the third fleet all 13 runs were valid, though the first cold run lacks one cache's metrics. We ran no older code and
no smaller sizes there, for lack of machine time. Of that fleet's slowest 2% of jobs, 92 to 98% had overlapped another
job on their machine, and 34 to 40% named scattered files.

## What will limit 950 machines

This is an estimate. A job costs the regional caches about 23 ms of CPU, including its share of the lands, and 6.4 MB of
traffic. At 1,000 jobs a second, that is under 30 of the 120 cores allowed, but 6.4 GB a second. Each of 30 four-core
caches would send over 200 MB/s, which is over a third of what such a VM can send. So the network is the first limit.
Half of a job's objects miss the node cache, because that cache holds uncompressed bytes. A node cache that held them
compressed would hit more often, but overlays could not point into it. The origin's load does not grow with the number
of machines.
