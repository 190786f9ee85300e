# 190. The cost of a snapshot

**What holds today.** Scans read folders in parallel. Every command that changes files takes a snapshot, in a checkout of any size.

## The problem

A snapshot of a plain checkout looks at every file, while the pull of release 0.1.0 looked only at the incoming paths. With 60,000 files, the first build pulled in 551 ms where 0.1.0 took 84 ms.
The least that a scan can cost is one `statx` for each file, and the parallel scan still takes about 300 ms on this machine. So no faster scan closes that gap.

## The options

| Option | Verdict |
|---|---|
| **Always scan** | Chosen in the end. The strongest promise, and a pull that is 6.5 times slower |
| Never scan for a pull, and treat each edit as a late edit | Not built. An uncommitted rename would not be followed |
| Scan unless every incoming path holds the trunk's file | Built in 24494b44 for checkouts of over 2,000 files, and removed. Such a pull replaces only versions that the trunk has, so it seemed safe |

But `undo --to` such a pull gave the other edits as the next snapshot had found them, and a version that the user had overwritten in between was gone.
That [breaks the promise](bugs/wc-undo-could-not-reach-some-files.md), and an independent search met it within 1,000 steps. So `pull` in a large plain checkout misses its target of being no slower than in 0.1.0.

## Measurements

The checkout has 60,000 small files in 5,000 folders. Each round edits 10 files, and pulls 100 others. The builds ran alternately for 11 rounds, on four cores of a machine with a load of about 50.
Each cell has the median and the range in ms, for the new build and then for 0.1.0 in the same run.

| Build | Kind | `status` | `commit` | `pull` |
|---|---|---|---|---|
| Always scans, on one thread | Plain | 479 (409-616), 496 (432-605) | 452 (348-491), 417 (352-505) | 551 (435-691), 84 (69-148) |
| | Overlay | 130 (95-177), 133 (98-184) | 119 (83-169), 95 (63-164) | 400 (307-611), 227 (176-377) |
| | Mount | 16 (12-18), 64 (31-94) | 50 (35-64), 100 (85-132) | 51 (42-77), 75 (40-106) |
| Parallel scan, and none for this pull | Plain | 355 (290-406), 481 (389-560) | 293 (243-336), 407 (375-458) | 86 (73-177), 89 (73-101) |
| | Overlay | 131 (114-186), 146 (128-190) | 132 (74-175), 113 (75-162) | 214 (159-280), 178 (159-234) |
| | Overlay, again | 156 (90-188), 167 (101-221) | 127 (73-196), 115 (72-185) | 241 (203-415), 269 (178-306) |

The gain of `status` and `commit` comes from the parallel scan, and that of `pull` from leaving the scan out. A commit syncs twice more than in 0.1.0, for the operation's file and its folder.

In a mount of 3 million files, three rounds gave 11 to 13 ms for `status`, 24 to 26 ms for `commit`, 35 to 44 ms for `pull`, and 34 to 42 ms for undoing that pull.
One land of 16,000 new files of 2 KB took 8.6 s there.

Reading an overlay's upper folders in parallel was built and taken out again: `commit` took 162 ms with it, 169 ms without, and 168 ms in 0.1.0. In that noisier run, `pull` took 721 ms (242-973) against 527 ms (209-735).
So an overlay's `commit` and `pull` may be 10 to 35% slower than in 0.1.0, which needs a run on a quiet machine.

## What removing the exception costs

Release builds with and without the exception ran alternately for seven rounds, with the same numbers of files, on tmpfs and four cores of a machine with a load of about 110. Each cell has the median and the range in ms.

| Kind | `pull` with the exception | `pull` without it | `status` in the same run |
|---|---|---|---|
| Plain | 88 (76-183) | 931 (643-1,480) | 1,010 (699-1,928) |
| Overlay | 67 (48-77) | 158 (141-172) | 69 (60-97) |

A plain checkout's pull now costs one scan, like `status`. Only a watcher that knows the changed paths could avoid that scan.

## A cheaper scan

We had taken the scan for the kernel's cost, but a profile put 42% of it in our own code, mostly on one thread. It formatted an error message for each file, hashed each path three times with SipHash, copied the cached paths, and sorted all files.
These are seven alternate rounds on four cores of a machine with a load of about 110, as the median and the range in ms.

| Kind | Build | `status` | `commit` | `pull` |
|---|---|---|---|---|
| Plain | 0.1.0 | 581 (483-626) | 486 (417-549) | 64 (58-71) |
| | Before | 425 (377-450) | 335 (284-384) | 436 (373-461) |
| | After | 310 (229-354) | 274 (221-284) | 339 (313-368) |
| Overlay | 0.1.0 | 176 (141-259) | 152 (128-238) | 141 (108-176) |
| | Before | 179 (115-253) | 161 (125-236) | 297 (262-400) |
| | After | 112 (55-176) | 108 (48-144) | 252 (164-332) |

`pull` still misses its target. The kernel's share of a scan was 450 ms of CPU time on that machine, so even four perfectly used cores would need longer than the whole pull of 0.1.0.
