# 557. A small request can be large work

## What holds today

Work whose size a caller controls is bounded or charged to that caller before it starts, and runs on a worker thread. One total covers all of a caller's memory.
**Nothing enforces this for new code,** so each new feature must be tried with large and odd input.

## The mistake

[Admission control](059-admission-control.md) charges every request, but only for what the code asks it to charge. New features limited their input or their result, and not the work in between.

| The limit that existed | What got past it |
|---|---|
| The compiled size of a policy's pattern | [Refusing one pattern took 850 MiB](bugs/stress-content-pattern-takes-a-gigabyte-to-refuse.md) |
| The number of owners' patterns | [Files 1,000 folders deep stopped every replica](bugs/stress-owner-patterns-and-deep-paths-stop-a-replica.md), on the threads that serve requests |
| A charge for the finished page of a search | [Four searches of long lines took 1,941 MiB](bugs/stress-searches-of-long-lines-take-gigabytes.md) |
| One bound each for requests, connections and buffers | [Together they passed the caller's total](bugs/read-busy-connections-pass-a-tokens-memory-bound.md) |

A fix brought in another case. The search for renamed folders made [each list of drafts take 600 MiB](bugs/draft-list-beside-a-deep-draft-takes-gigabytes.md) beside one deep draft. It was first bounded, and then [deleted](526-the-server-judges-only-paths.md).

## The rule

Check the size before the expensive step, and keep that step off the threads that serve requests. Charge everything to [one account for each caller](365-one-total-of-memory.md).
Counting everything within the old total of 640 MiB had failed, because the largest documented land needs about 700 MiB.

## What it costs

There are more limits: a pattern has at most 4,096 bytes, and a file more than 64 folders beneath a policy with patterns needs an override. The default total is 960 MiB. Charges are estimates, so the allocator's overhead comes on top.
