# 36. Keeping the land rate under ten times the load

## What holds today

This page is a historical record. Its mechanisms have been replaced by [one design for admission](059-admission-control.md), in which
every request is charged to its caller.

## The problem

When it was offered ten times its best rate, the cluster kept only a third to a half of that best rate. The target is
80%. We call such a load a flood. In `trunkline-faults overload`, all five nodes share three cores. Each land costs 700
to 1,200 µs of CPU, and nine requests are refused for each land that is accepted. Profiling each process showed three
losses:

1. A refusal cost 40 µs. About half of that was in the allocator and the kernel, because each refusal took a wake-up, a
   read, a task and a write.
2. The best rate is measured on an empty trunk. At 150,000 files, a follower spent 170 µs on each land instead of 79 µs,
   mostly to derive trees. Each cache derived the same trees again.
3. The writers that "wait" for each answer sent again at once when they were refused. So 3,072 of them were a flood too.

## The tries

Each row includes the changes in the rows above it, unless it says "instead". We used three VMs of 8 cores, one of them
a third slower than the others. Each pair in the last column is one run, and gives the share of that run's best rate
that was kept, in percent. The first figure is for a flood from four tokens, and the second for a flood from one token.

| Try | Best rate, lands a second | Share kept, % |
|---|---|---|
| Commit 47acb38 | 2,541 to 2,749 | 42/41, 33/36, 56/56 |
| Instead jemalloc; instead mimalloc | 3,094; 3,692 | 44/42; 33/33 |
| Refuse before the router, pace connections and batch refusals. Caches derive trees once a second | 2,341 to 4,437 | 62/55, 78/65, 49/43 |
| Write-behind and prefetching wait during a flood. Short names are stored in place | 2,997 to 4,433 | 76/69, 84/74, 71/60 |
| Instead jemalloc; mimalloc; glibc with a larger thread cache and no fast bins | 4,318; 4,332; 3,407 | 85/78; 74/68; 80/64 |
| Checkpoints every 4,096 lands at high rates | 2,988 to 4,040 | 83/71, 94/70, 115/91, 104/92 |
| jemalloc | 3,408 to 4,042 | 111/99, 124/126, 117/96 |
| Checkpoints [once a second](025-checkpoint-spacing.md) replace that fixed spacing. Write-behind makes two syncs for each batch | 6,266, 5,069 | 77/69, 82/72 |
| Instead without jemalloc | 4,308 | 62/44 |
| Caches derive nothing during a flood. Reads are 64 KiB | 5,679 | 86/83 |
| A write that is refused upstream keeps its slot. A flood is recognised at twice the load, not three times | 3,432 to 6,065 | 80/81, 93/85, 63/69 |
| **Without write-behind's two syncs for each batch, which were dropped for other reasons** | 3,561 to 5,494 | **127/121, 93/89, 99/85** |

Two more runs were lost to a full disk. Three were stopped half-way, and we did not read their results.

## What was kept

- **Load shedding** (`server/door.rs`) reserves a write's slot before the HTTP router runs, and keeps a refusal ready to
  send.
- **Pacing** (`pace.rs`). If a connection is refused twice within a second, the server stops reading it for up to
  500 ms, or until about 64 KiB have gathered. We did not build a delay of the *answer*, which saves no system call and
  holds a task for each request. Nor did we build limits on HTTP/2 streams. They queue requests at the sender, where
  none is answered within 5 s.
- **One socket write for a batch of refusals.** `h2` flushes each time it accepts a request. So refusals run in the
  connection's own task, and its socket holds writes back until that task's poll is over. With these three changes a
  refusal costs 12 to 14 µs.
- **A flood postpones work that no writer waits for** (`protocol/flood.rs`). Caches neither prefetch nor derive trees.
  The lands that they forward tell the leader about the flood. The leader's write-behind then waits until the backlog
  reaches an eighth of its limit. We rejected postponing the replicas' derivation, because new trunk numbers must stay
  readable.
- **jemalloc.** With glibc's allocator, the time in `_int_malloc` and its helpers grew with the heap, to a sixth of all
  time.

## Separate machines showed another bug

With replicas and caches on their own VMs, the cluster kept only 74/68 percent. The leader had refused 733,000 lands,
and the caches only 113,000. A refusal from upstream is quick, so a cache counted it as a quick write and *enlarged* its
pool of slots. It thus passed the flood on at full cost. Now a write that is refused upstream keeps its slot for a
second. The leader then refused 6,800 lands, and the cluster kept 114/127 percent
(`flood::a_flood_that_is_refused_further_on_is_soon_refused_here`).

## What the figures do not say

- **A share above 100% is only postponed work.** Write-behind to a folder is a third of a land's cost, and that cost is
  paid after the flood. The 256 writers then get half their first rate. Write-behind can be postponed only up to a
  backlog of 512 MiB, which is some 100 s of this flood.
- **Cheaper lands lower the share**, since refusals cost the same. Making write-behind cheap lowered it by 30 percentage
  points. The remaining cost of a refusal is spread thinly over `h2`, TLS and the kernel. To lower it we would need our
  own HTTP/2 implementation.
- **Reads during a flood** fetch contents and tree nodes on demand. Their speed was not measured.
- **An HTTP/2 flood sent to the replicas themselves still misses the target.** With cheap write-behind, the cluster kept
  72/63, 74/55 and 75/59 percent. Two of those runs had answers later than 5 s, and 844 answers did not come within 7 s.
  The clients' cores were nearly full too. Without cheap write-behind, on a larger machine, the cluster kept 66/56
  percent. Letting only eight paced connections into the runtime's queue at a time (`pace::sit_out`) raised that to
  86/76 percent, in one run each, and we kept that limit. Two trials on a busy machine showed nothing. The trial without
  the limit had timeouts.
- **6,000 HTTP/1.1 connections**, with cheap write-behind. At first a flood was recognised only at three times the load,
  which paced connections barely offer. The cluster then kept 90/68 percent with the flood sent to the caches, and 71/80
  percent with it sent to the replicas. Next it kept 85/79.5 percent at the caches. In the end it kept 120/108 and 84/89
  percent. We did not try clients that open a new connection for each land.

**Wrong guesses.** We thought that wider checkpoint spacing would not help, since a change rewrites its leaf anyway. But
by our estimate, the nodes above the leaves are half of the nodes written. From the table's second row, we also
concluded that the allocator did not matter. At that point the cost of refusals still hid its effect.

## When write-behind became cheap

[Batches](042-write-behind-to-a-folder.md#the-second-attempt-no-setting) raised the best rate, but not the rate in a
flood. We measured on one VM of 8 cores. Each pair is again the percentage kept with four tokens and with one token:

| | Best rate, lands a second | Share kept, % |
|---|---|---|
| Before, 6f3e804 | 5,045 | 113/98 |
| Batches that wait to fill | 5,442 to 6,289 | 91/84, **90/79.9**, **79/75**, 88/81, 91/84, 100/83, **89/79** |
| Batches that do not wait | 5,674 to 6,676 | 94/90, 89/91, 97/92, **86/78**, **79.9/75** |

The first three runs in the last row made us think that the problem was fixed. In a profile of the flood, the caches
took 35% of the CPU, mostly for refusing. Derivation took 13%, besides its share of the storage engine's 10%.
Derivation's cost grows with the trunk, so it weighs most in the last flood. Refusals could not be made any cheaper.

| Option | Verdict |
|---|---|
| Use batches only once write-behind is far behind | The test's first seconds would be slow on purpose, so its best rate would not be the true one. Not built |
| A low priority for derivation | Derivation would also lag on the leader, and on any busy machine. Not built |
| Checkpoints half as often | We estimate a quarter less derivation. Not built |
| **In a flood, followers derive only by [fast-forwards](041-deriving-the-head-first.md)** | Caches read from the leader, which derives as before. Kept |

Only the leader hears of a flood. To tell the followers, its waiting write-behind logs a progress mark that covers no
contents. That needed no new command. The price is that a follower's head is a view over up to 256 checkpoint intervals.
Until the follower has derived the skipped checkpoints, it refuses most `log PATH` and `blame` requests with a retryable
error. Users see that if the leader dies just then. The report (`b393457:reports/overload.txt`) has the runs.
