# 554. A leader that answers may not work

## What holds today

A leader and its possible heir take the same test of the disk, the network and the blob store. The lead moves only to a replica that does better.

## The mistake

A leader stayed for as long as a majority answered its pings. Pings need no disk, no blob store, no large packet and no incoming connection.
So [a leader with one of those faults refused every land](bugs/log-unfit-leader-keeps-the-lead.md) until the fault ended, although two replicas of three were well.

## The attempts

| Attempt | What got past it |
|---|---|
| Test the leader's network with small calls from its followers | [A wrong MTU](bugs/log-lead-goes-to-or-stays-with-a-disconnected-replica.md). Nothing tested the heir, so the lead passed for ever between two replicas that nobody could call |
| Test the disk by writing | [A disk that hung only on reads](bugs/log-leader-whose-reads-hang-keeps-the-lead.md) |
| Test the blob store with one probe | A store that took the probe and refused the contents. [A flaky store also caused a needless election](bugs/log-flaky-store-causes-an-election.md) |

A leader could also stop itself: [its threads blocked on a full pipe of log lines](bugs/log-leader-whose-messages-are-not-read-stops-the-queue.md). One thread now writes those from a bounded queue.

## The rule

[One test serves leaders and heirs alike](355-one-test-for-leaders-and-heirs.md), in place of a rule for each fault. It does what a leader must do: calls of 10 KiB pass both ways to a majority, and real puts count for more than a probe.
The test compares replicas, so a fault that all of them share starts no series of elections.

## What it costs

The leader exchanges 20 KiB a second with each other voter, and reads one small object a second from the blob store. A hand-over takes seconds, because a single failed probe proves nothing.
