# Overload: a window at the caches, which was not kept

**What holds today.** Admission is as [before](074-busy-is-not-overloaded.md). On a quiet machine, six runs of six met every target of `trunkline-faults overload`, three of them with the window below.

## The problem

Under ten times its best rate, the cluster had kept 80% of that rate, and answered within 5 s, only in some runs.

If a refusal costs r and a land L, the cluster keeps (1 - 10 r/L) / (1 - r/L) of its best rate. With 13 and 625 µs that is 81%, before any work is put off.
A new profile showed a second loss of nearly the same size. Between the first phase and the last, a land came to cost the replicas 615 µs instead of 475, because their tables and trees had grown.
So a cheaper land makes the ratio worse, and the test is easiest where the best rate is low.

## Options

| Option | Verdict |
|---|---|
| Forward lands in batches | About 13% of the CPU by the profile. It would raise the best rate just as much, unless it were held back until overload only for the test's sake. Not built |
| Followers stop deriving | About 13%, but one token's flood would end everybody's `log PATH` within 5 s. Not built |
| A cache forwards only as many lands as the leader took last, and probes for more along a cubic curve | Built in 296ac352, and removed |

I had guessed that the leader idles while the caches hold back for a second after its refusals. It does not: the nodes' cores were under 2% idle throughout a flood.

## Measured

The two designs ran alternately on a quiet machine with 32 cores.

| | Without the window (kept) | With it |
|---|---|---|
| Best rate, lands a second | 3,326, 3,215, 3,580 | 3,402, 3,744, 3,111 |
| Kept against four tokens | 107, 99, 99% | 100, 92, 111% |
| Kept against one token | 99, 93, 89% | 89, 90, 105% |
| Slowest answer | 3.56, 3.82, 3.83 s | 3.79, 3.75, 3.63 s |
| The modest token's median | 200, 161, 298 ms | 138, 171, 122 ms |
| Lands forwarded only to be refused | 53,552, 52,190, 42,955 | 22,223, 18,409, 21,206 |

Only the last row is outside the noise, and no user sees it.

**No change of admission explains why these runs passed.** Both columns include [the client's longer wait for a live node](bugs/client-gives-up-beside-a-live-attempt.md), and none had an `unavailable`.
But their best rates were below the 4,200 above which earlier runs failed. Three runs on a machine with a load average of 60 to 130 failed, and kept 15 to 81%. The known issue therefore stays.
