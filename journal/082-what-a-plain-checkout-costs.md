# 82. What a plain checkout costs, and the size of a checkout's code

## What holds today

- A plain checkout's bytes still cross the node cache's socket, as [decision 65](065-shared-node-cache.md#who-writes-the-jobs-files) chose. **On tmpfs it costs 25 to 49% more CPU time than at 914f062.**
- We tried cheaper buffers in the command, and removed them again, because they saved less than a tenth.
- **The path of a checkout is not simpler than at 914f062.** The methods and the node cache are smaller, but the shared node cache has added more than they lost.

## The problem

Every user who has neither root nor a shared node cache gets plain files. Those had become slower when the command took over the writing from the node cache.

A profile of the command showed 15% of its time in page faults and 4% in `madvise`. One thread read each batch of up to 2 MiB into a new buffer, and passed it to a writing thread.

## The try

In the variant (0e4bd5c, removed in 6d4dff0), each writing thread took a turn at the socket, and read its batch into a buffer that it reused. Page faults fell to 5% of the command's time.

A user without privileges checked out 8,000 generated files with 91 MB into a tmpfs, with the node cache on a disk. The three release builds ran alternately.
The machine had 32 cores and a load average of about 150, so the wall times mostly show waiting for a core.
Each cell gives the medians of two series, which had 6 and 8 rounds. A round had one checkout with an empty node cache, and two with all files cached.

| | Empty: CPU time, ms | Cached: CPU time, ms | Empty: wall time, ms | Cached: wall time, ms |
|---|---|---|---|---|
| 914f062 | 580; 569 | 261; 251 | 253; 414 | 99; 166 |
| Today's design | 739; 714 | 374; 374 | 509; 941 | 248; 459 |
| Reused buffers | 737; 727 | 382; 342 | 521; 1,036 | 310; 429 |

The CPU time is that of the command and the node cache together. A first series of 4 rounds, without the variant, gave 522 and 232 ms for 914f062, and 707 and 325 ms for today's design.

**Our guess was wrong:** the buffers are not the loss. The rest of the profile shows no single cause. Receiving takes a tenth of the command's time, copying in memory nearly as much, and the node cache pays again to send.
With an empty node cache, 914f062 also wrote each file on tmpfs as soon as it was verified. Today all files are fetched first, and are then read back and verified once more, on one thread.

## Not built

- **Passing the descriptors of segments to a command on the private socket.** The command's threads would read and verify the files themselves, as the node cache's threads did at 914f062.
  This should remove the loss for cached files. But a job on the shared socket must never get such a descriptor, so there would be two ways to make a plain checkout, each with its own handling of damage.
- **Sending the first files while the later ones are still being fetched.** This would shorten the wall time on a machine with idle cores, and save no CPU time.

## The size of the code

The table counts lines without comments, blank lines and tests.

| | 914f062 | Today |
|---|---|---|
| The crate `checkout` | 1,518 | 1,539 |
| *Of that: the folder `overlay`, which at 914f062 also mounted the overlay* | *757* | *405* |
| *The folder `attach`, which mounts an overlay in any container* | | *400* |
| *Plain files* | *202* | *173* |
| The node cache's storage | 1,591 | 1,466 |
| The daemon, with its calls and their callers | 858 | 2,488 |
| All | 3,967 | 5,493 |

A checkout now has fewer cases: there are no shared images, no layers of differences, no early writes and no count of running jobs. The daemon has grown by the shared socket, with its quotas,
its checks of tokens and its tunnel. The daemon's crate also serves mounts and working copies in both versions, so its row overstates a checkout's own path.
