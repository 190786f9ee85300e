# One test for a leader and its heir

**What holds today.** A leader and a possible heir take the same test. It now includes the network: calls of 10 KiB must pass both ways between the replica and a majority. A leader is also judged by its real puts to the blob store.

## The problem

[Entry 315](315-a-leader-that-cannot-work.md) asked whether the followers could call the leader, with small messages. Nobody asked that about the heir. [Three faults of the network](bugs/log-lead-goes-to-or-stays-with-a-disconnected-replica.md) stopped lands or caused endless elections.

## Options

| Option | Verdict |
|---|---|
| Hand over when nothing is committed for some seconds, although a majority answers pings | This needs no probe. But it also holds while a majority waits for snapshots, and each hand-over starts them again. Counting only followers that are current does not help, because a wrong MTU soon leaves one behind. Not built |
| Add a rule for each fault: a large probe, heirs among the blocked callers, a field for the preferred replica | Three mechanisms for one question. Not built |
| **One probe with a call back, for leaders and heirs alike** | Chosen. It replaces the followers' reports in their answers to pings |

An heir waits for the leader's whole log, which never arrives if large packets are lost. So a leader that has committed nothing since its last search invites the heir to campaign without the rest, and does not campaign meanwhile. The election is an ordinary one.

## Contents that the store refuses

Here real progress decides. A put that has failed for 20 s, and then beside ten good probes in a row, makes the leader unfit.
An heir cannot be tested with real contents, because only the leader's puts are ordered with purges. So it gets the lead on its probe alone, and a replica that was refused counts as unfit for ten minutes.
If the store refuses everybody's contents, each replica therefore leads at most once in that time.

## Cost

The leader exchanges 20 KiB a second with each other voter, on one more connection each way. A disk that hangs only on reads of old entries still causes no hand-over.
