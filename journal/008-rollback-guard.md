# 8. Guarding against a replica that restarts with an old or empty disk

## What holds today

Every start is treated as a possible rollback of the disk. A replica neither votes nor answers until it has
learnt a floor from the others: a term and a log position that are at least as strict as any promise that it
may have forgotten. This page holds the argument for why that is safe.

## The problem

Raft's proof assumes that a replica remembers its acknowledgements and its votes. Our replicas may start from an empty
disk or from an older copy of their disk, and cannot tell that this has happened. With the guard switched off, the
simulation loses acknowledged lands, in four scripted schedules and under random faults.

## The rule

After every start a replica stays silent until it has a **floor**. Raft is not even running during that time. A floor is
a term and a log position that are at least as strict as anything that the replica may have promised. From then on, the
replica follows no leader below that term, and votes in no term up to and including that term. It also votes for no
candidate whose log ends before that position, not even for itself. It accepts lands and serves current reads only after
it has applied an entry that is newer than its start.

Call an acknowledgement or a vote from before the start a *stale* promise. Leaders and candidates may still count stale
promises. That is safe if the replica from now on behaves as if it remembered them.

**A floor from a marker.** At the replica's request, the leader of term T commits a new blank entry, which we call the
marker. The replica is silent, so it is not in the quorum Q that commits the marker. The floor is T and the marker's
position. This floor is safe for three reasons:

1. A stale acknowledgement in term T is for an earlier entry of the same log.
2. If an entry of an earlier term is ever committed, it is in that leader's log, by Raft's own argument. The argument
   holds because every vote that elected the leader was cast with memory intact, or under an earlier floor.
3. No later term matters. An election for a later term that began before the marker was made needs the vote of a member
   of Q. If that member voted first, it would have refused the marker. If it accepted the marker first, it refuses a
   candidate that lacks the marker.

**A floor from a survey.** The replica uses a survey when no leader can commit without it. It asks every voter for its
term and last entry, **twice**, and takes the highest term and the highest entry. A new disk at a member's address
answers for that member. A replica with a damaged disk answers "empty". This floor is safe for three
reasons:

1. Each stale promise was made to some replica, which holds that entry or term. That may be any one replica, so all of
   them must answer.
2. If that replica still remembers the entry or term in round one, its answer covers the promise.
3. If it does not remember, it has restarted. So whatever it achieved with the promise, such as a commit or an election,
   was achieved before round two began. Round two finds the result on any member of that quorum whose disk is intact.

The list of voters comes from the most up-to-date log among the answers. The asking replica's own log may be old. The
whole argument assumes that, at any time, at most a minority of disks has forgotten something.

That list can be out of date if the cluster has grown, or if a machine that has since been retired answers. So the
replica also reads [the record in the blob store](bugs/former-only-voter-leads-alone.md).

## Where this departs from the first design, and why

- **One round of the survey is not enough.** We found this on paper, and then scripted it. Take five replicas, A to E. B
  has restarted, and asks C, which lacks entry x. C then receives x. The leader A commits x by counting itself, B's
  stale acknowledgement and C. A is then rolled back too, and answers B last. All have answered and none showed x, so B,
  D and E elect a leader without x.
- **A replica with a floor may vote before it holds the marker**, though only for a candidate whose log does hold it.
  Waiting for the marker would enforce nothing more. The marker and the survey then lead to the same rule. Also, a
  cluster of three does not stop if its leader dies while a replica is catching up.
- **The marker carries no random number.** The marker's position comes back on a connection that the asking process
  opened. That proves just as well that the marker is newer than the start.
- **A floor from a survey can be unreachable.** It may depend on an entry that its only holder had not synced. So a
  replica that is below its floor and has no leader repeats the survey every second.

A replica with an empty disk could keep its member id, with no change of membership, because an empty disk is only an
extreme rollback. We still give it a new id, because a new id also fences off a predecessor that was only paused. A
replica drops a damaged log only after a marker has shown that the others can commit without it.

## Is each part needed?

We removed each part in turn, and ran the tests.

| Removed | Caught by |
|---|---|
| The whole guard | four scripted schedules, and random seeds |
| The survey's second round | `asking_everyone_once_is_not_enough_either` only; none of 300 seeds |
| The floor on candidates' logs | 7 or more of 300 seeds (lost lands); no scripted test |
| The floor on the term | nothing at first, so we wrote `a_replica_that_forgot_a_term_...` |

The first draft of that last test could not lose a land even without the guard. By the time the deposed leader woke,
every client's base was beyond that leader's head. The test now leaves some lands waiting on that leader.

## The override

This section describes release 0.1.0. [A loss now founds a new trunk](119-a-loss-founds-a-new-trunk.md).

The override (`accept-data-loss`) takes the floor from whichever replicas answer. If they are not a quorum, the most
up-to-date of them becomes the only voter. The others become voters again as they catch up. The term jumps by 2^20, so a
missing replica that returns follows the new history. If a leader's entry then contradicts what the returning replica
has committed, that replica rebuilds itself. `openraft` alone would keep the wrong entries or panic.

## A disk that goes while the process runs

The guard acts only when a replica starts. A replica whose folder was deleted while it ran did not restart. It kept
writing to and syncing the unlinked files, and acknowledged those writes for as long as it lived. We found this by
reading the code, and four tests then showed it.

Now the log checks that its paths still lead to the files that it holds open. It does so after each fsync and before it
acknowledges, at a cost of three system calls. Checking only on a timer would have left a window. The state makes the
same check at each flush, because the log is compacted up to the last flush. A lost log or state is rebuilt from the
peers. If the whole folder has gone, the process exits. The cause may be an unmounted disk, and no process holds the
lock on whatever is at that path now.

## Damage that looked like a wrong argument

On separate machines, the fault suite flipped bits in a log of several files, and the replica exited with "ftruncate".
`raft-engine` truncates a file at a broken last entry even if newer files follow, but it has opened that file only for
reading. We had treated the resulting error as a disk fault that might pass. It now counts as damage, and the replica is
rebuilt. Until then the tests had only damaged logs of one file. Our first guess was a broken header that the same run
had reported, but that was harmless.

## Limits

The guard does not protect a process whose *memory* is rolled back, such as a virtual machine resumed from a snapshot,
because that process has not restarted. A cluster of one replica notices its own rollback only through
[the blob store's records](bugs/log-single-replica-on-an-older-disk-forgets-lands.md).
