# 59. Admission control: charging every request to its caller

This decision supersedes the journal's earlier pages on fair shares without queues and on the land rate under overload.

## What holds today

- Every request is charged to the name on its token, from before its work starts until the last byte of its response has
  been sent. The crate `admission` holds the mechanism, and [the limits page](../docs/reference/limits.md) lists the settings.
- Lands, uploads, reads, history queries, watches and requests without a token each have their own pools of requests, memory,
  threads and upstream fetches. Every pool follows one rule: a caller may take more only if, afterwards, the free amount is at least what that caller holds.
- A caller's memory also has [one bound over all pools](087-one-memory-bound-for-a-caller.md).
- An admitted request waits up to 2 s in a fair queue. A caller that already has its maximum of open requests is refused at once.
- A node decides from its own pools. No signal about load passes between nodes.
- Work that no caller waits for has the lowest priority. While a node refuses lands, or its lands wait over 1 s, a cache stops prefetching that caller's lands and
  stops deriving trees, and the leader stops copying to the blob store until the backlog reaches an eighth of its limit.
- The cluster withstands all ten attacks of `trunkline-faults attacks` (`b393457:reports/attacks.txt`).
- **The overload target is met only in some runs.** When offered ten times its best land rate, the cluster should keep 80% of that rate. [A later decision](074-busy-is-not-overloaded.md)
  has the current rule for background work, and the current figures.
- The land rate against 914f062 is now the subject of [a later decision](072-batching-proposals-and-fewer-wake-ups.md).

## The problem

Testing from outside found ten ways for one client to stop a cluster. They had one cause: the limits counted requests and bytes on
the wire, and the real cost lay elsewhere. A small land could write many index rows. A client was not charged for a response that it left unread. Reads
and lands shared one queue for a replica's threads, and a cache forwarded reads under its own token. A land passed nine separate
checks, and a "flood" signal switched off five kinds of background work in three tiers.

## The decisions

**The sharing rule stays, and now includes the amount being requested.** The old rule let one request take a whole pool if its caller held nothing
yet. A lone caller gets half of a pool, so each pool is twice what saturates a node. For threads that is twice the cores, which lets
one token use every core while a newcomer starts at once. We considered giving a lone caller seven eighths. We did not build that,
because four or five stalled callers would exhaust such a pool. When each caller gets half of what is left, it takes a dozen or more.

**A fixed limit with a queue replaces the adaptive limit.** The old pool shrank to 257 lands for a token whenever lands took over
250 ms. Now a caller may run 1,024 lands and have 2,048 open. The limit on open requests bounds every queue, so a refusal at that
limit is as cheap as before. We also tried 2,048 running and 4,096 open with a wait of 1 s. Under overload the cluster then kept 63% and 51% of its best rate, and some
answers took 7 s, so we dropped it.

**A body is read before its request waits.** An unread body fills the HTTP/2 window that a cache's other lands need. The caller is
charged up front for the body's declared length, up to 16 MiB, and for the rest as the bytes arrive.

**A land over 256 KiB is an upload.** This is a threshold, which we usually avoid. Thousands of writers share one token, so fairness
between tokens cannot protect a small land from a large one.

**A cache forwards lands and history queries under the caller's token.** Fetches of objects are merged between callers, so they
travel under the cache's token, and the cache that the caller asked charges for them. If the next cache made them wait too, two caches
could wait for each other. An object that exists nowhere stays charged for 10 s, and a request stops fetching at the first batch that contains such an object.

**Connections are charged too.** A client can leave even a refusal unread. So a connection belongs to the last token that it showed, and
is closed when that caller has too many responses unsent or is revoked. A connection without a token may have 32 requests open.

**A diff runs in windows of 65,536 lines.** `gix-imara-diff` fixes the quadratic case, but no diff library can be interrupted. The
request is checked for cancellation between windows. A longer text gets a correct diff that may not be the shortest.

**The upload quota is kept in each replica's memory.** A quota in the replicated state would survive restarts, but it needs a log
command for each upload. To show who uploaded what, the replica writes a line to its log file.

## Measured

Release builds on a quiet machine of 32 cores, one run each. "After" also contains the other changes made since 914f062.

| | 914f062 | After |
|---|---|---|
| A small `burst` (400 jobs), p50 and p99 | 51 ms, 106 ms | 51 ms, 121 ms |
| `surge` with the cluster on 6 cores, p99 of lands | 264 ms, no retries | 90 ms, no retries |
| `ceiling`, first pair, 12,000 offered a second | 11,414 accepted | 5,639 accepted |
| `ceiling`, second pair, 11,000 offered a second | 4,925 accepted, 24,744 retries | 10,388 accepted, no retries |

`ceiling` has two stable states. Once its lands are slow they begin to conflict, and each version fell into that state once. The host
withheld the processor for 10 s and 56 s in those two runs, and for 7 s and 2 s in the others. In the good state a land cost the replicas
1.23 ms of CPU before and 1.34 ms after. The `surge` here did not reproduce the retries that were seen on separate machines, so it does not
show that they are gone.

## The price of removing the flood signal

| Lands a second, five nodes on three cores | 914f062 | After |
|---|---|---|
| Best rate, on a nearly empty trunk | 3,663 | 3,268 |
| Four tokens offer ten times that | 4,207 (115%) | 2,301 (70%) |
| One token offers ten times that | 4,164 (114%) | 1,860 (57%) |
| 256 writers that wait, afterwards | 1,777 | 2,232 |

The old version reached its figures by postponing work. During a flood the old version stopped writing to the blob store, fetching ahead and deriving most trees,
and it was still catching up on that work in the last row. The first new version postponed nothing. During the last flood, its land rate is 83% of the rate
that the same cluster reaches afterwards without any flood. The rest of the loss appears to come from the trunk's growth to 170,000 files during the test. A profile of the flood
was flat: the two caches took 37% of the cores, and no function took over 5%.

The test's limit was not changed. We then gave background work the lowest priority, decided by each node from its own queue of lands. The price is
that one token which floods a cache with lands also stops that cache's prefetching. Each row below is one run of the standard length.

| Open lands, running lands, wait | Best rate | Four tokens | One token | Slowest answer |
|---|---|---|---|---|
| 2,048, 1,024, 2 s (the defaults) | 3,828 | 3,061 (just under 80%) | 3,015 (79%) | 5.21 s |
| The same again | 3,506 | 3,104 (89%) | 3,179 (91%) | 4.62 s |
| 2,048, 512, 2 s | 4,103 | 2,580 (63%) | 2,651 (65%) | 4.73 s |
| 2,048, 1,024, 1 s | 3,138 | 2,250 (72%) | 2,539 (81%) | 5.66 s |
| 1,536, 1,024, 2 s | 3,906 | 2,602 (67%) | 2,304 (59%) | 4.10 s |
| 2,048, 1,400, 1 s | 2,941 | 2,178 (74%) | 2,591 (88%) | 6.23 s |

The last three rows are from a later commit on another machine. We kept the defaults. Three shorter runs with the defaults
all missed (`b393457:reports/against-914f062.md`). Queueing has also raised the slowest answer from under 2 s to about 5 s, which is its limit.

Three options remain untried:

1. Let followers derive less. A follower has no queue of lands, so it would need another local sign of overload.
2. Shorten the queue while it never empties, as CoDel does, to bring the slowest answer down.
3. Make a land cheaper on a large trunk, which is the only option that postpones no work.

## The land rate against 914f062

In three alternate runs (`b393457:reports/against-914f062.md`) the burst was level. At 3,000 lands a second, a land cost the replicas more CPU in all three pairs, by 10%, 14%
and 18%. With 256 writers that wait for their answers, the rate was lower in all three pairs, by 13%, 34% and 11%. The host disturbed two of the new version's runs more than the old
version's, so the sizes are uncertain, but the direction is consistent.

The loss has not been traced. The runs compare everything that changed since 914f062: admission control, the tagged formats, the new index keys, separate
threads for derivation, and the allocator's options.
The lowest rate measured with waiting writers was 20 times the peak of 80 lands a second.

**A wrong guess:** we suspected the allocator's options first, because they had added 11% to the replicas' CPU in one noisy pair of runs. In
two more pairs (`b393457:reports/against-914f062.md`), restoring jemalloc's defaults saved no CPU. The defaults did give a lower
latency in both pairs. One profile puts a third of the added CPU in the kernel's code for waking and switching threads, and shows no new hot function.
That suggests more hand-overs between threads for each land. The loss is neither explained nor accepted yet.

## What failed

- **A wrong answer.** A large land that was sure to conflict was first refused straight from a dry run of the land rule. `surge` then showed
  three refusals in 40,000 lands whose lists of conflicts fitted no single head, because the dry run reads rows while other lands are applied. Now
  the dry run only decides to leave the contents out, and the refusal itself comes from applying the land's log entry.
- **A cache forwarded too many lands that the replicas then refused.** Each such refusal counted as one open request for a second. With the fixed limit, a cache could therefore forward 2,048 of these lands a
  second, where the shrinking pool had allowed 257. An existing test caught that. Such a refusal now counts as eight requests.
- **The attack tool first blamed the cluster for its own stall.** Building thousands of requests blocked the thread of another client's
  land for 10 s. The attacker now has its own threads.
- **The blame attack first passed on 914f062**, since a checkout of 26 s still succeeded. A request of over 15 s now counts as failed.

## What is still not charged

The processor time for parsing requests and checking signatures has no limit, so a client that sends invalid requests fast enough can
keep cores busy. [A second round of attacks](071-a-second-round-of-attacks.md) found and fixed more. A view that several requests share is built on the
threads of the first caller, so the others wait in that caller's queue.
