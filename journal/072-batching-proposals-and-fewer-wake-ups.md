# 72. The cost of a small land: batching proposals, and fewer wake-ups

## What holds today

- The leader gives Raft at most two batches of proposals at a time. Later proposals collect for at most 10 ms, or until they have 256 KiB.
- A background job that waits for the replicated state is woken only when its condition holds. The applying thread tests the condition.
- All requests that wait for one node share one task that probes that node.
- [A later change](074-busy-is-not-overloaded.md) checks small lands in batches. The rates with 256 and 1,024 waiting writers are now level with 914f062 (`b393457:reports/against-914f062.md`).
- **A loss of latency remains.** At 3,000 lands a second the median land takes 8.2 to 13.3 ms, against 6.7 and 6.8 ms in the undisturbed runs of 914f062.
  The last section, [what remains](#what-remains), describes the state before that later change.

## The problem

A land cost the replicas 14% more CPU than at 914f062, and no function stood out in a profile. We counted each thread's CPU time and context switches
under `trunkline-bench run ceiling --files 5000 --seconds 8 --rate 3000`. Reading the code then showed three kinds of needless wake-up:

1. Raft started a batch for nearly every proposal. Each batch costs every replica a message, a sync and several hand-overs between threads.
2. Every applied batch woke every job that waited for the state. Each kind of derived data has had its own thread since 914f062, so this cost had grown.
   That makes it the likeliest cause of the 14%, but we did not bisect.
3. In a cache, every land that waited for the leader woke up every 120 ms to ask whether the leader was alive.

## What we tried

The first two rows are single runs on a shared machine with a load average of 12 to 15. The other rows are two runs each on a quiet machine.
The figures are for one land, and for the three replicas together.

| | Log threads | Other threads | Land p50 |
|---|---|---|---|
| 914f062 | 1,146 µs, 10.1 switches | 1,999 µs, 18.3 switches | 7.2 ms |
| 594836e | 1,342 µs, 11.3 switches | 2,369 µs, 21.9 switches | 6.8 ms |
| One batch at a time, fewer wake-ups, and small lands checked without a hand-over | 637 and 621 µs, 5.2 and 5.1 switches | 1,687 and 1,876 µs, 14.4 and 14.5 switches | 10.8 and 11.2 ms |
| The same, with jemalloc's defaults | 607 and 617 µs, 4.8 switches | 2,592 and 2,620 µs, 14.3 and 14.2 switches | 12.2 and 12.1 ms |

- **One batch at a time** halved the log's cost, but raised the median latency by half. We chose two batches. We did not measure the replicas' CPU for that choice.
- **Checking a small land on the async thread** saves two context switches. It must not read the disk, so it skipped the look-up of the change id. A retry of a landed change then
  failed without a majority, which a test caught. It also [hid overload from the leader](073-a-short-queue-of-lands.md#what-we-tried). We removed it before it was merged.
  With it, and with one batch at a time, 256 writers landed 3,807 changes a second in one run.
- **A wrong guess:** the allocator's options do not raise the latency. With the defaults, a land caused 12 page faults instead of 16, and was no faster.

## A simulation test that had to change

Batching shifted the simulation's timing, and `the_only_other_holder_of_a_land_is_rolled_back_and_the_leader_cut_off` then saw an acknowledgement 160 ms after the leader was cut off.
The test allowed 100 ms for answers on their way. The leader had applied that land, number 81, before the cut, and no replica's head moved afterwards. So the answer was right.
[A later review](043-review-of-changed-tests.md#the-late-acknowledgement-in-the-simulation) found that the simulation had dropped the first answer on purpose, and that the late answer was to a retry.
The check `assert_no_lands` now leaves out a land only in that case.

## What remains

The rates with 256 and 1,024 writers are still below those of 914f062, and we have not explained the whole difference. A land still moves to a blocking thread and back
for its checks, and it is now also judged against policy files. We accept the loss for now, because the lowest rate is 32 times the peak of 80 lands a second.
The next things to try are one thread that checks many queued lands for each wake-up, and batches of lands between a cache and the leader. Neither was built.
