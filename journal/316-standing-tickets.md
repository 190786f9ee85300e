# Rejoining after a crash beside dead replicas

**What holds today.** While the others are no majority without it, a running replica keeps a *standing ticket*. The ticket gives its next run a floor, even after a crash and on an older disk. `guard/standing` has the argument. [Entry 356](356-fewer-waits-for-the-blob-store.md) takes up what stayed open.

## The problem

With one replica of three dead, [the crash of another stopped lands](bugs/log-crash-beside-a-dead-replica-stops-lands.md) until an operator acted.
[Entry 182](182-restarting-beside-dead-replicas.md) shows that the survivor can vouch for the crashed replica only if that one had to tell somebody before it worked with the third.
So every fix makes some other majority wait. The choice is which one.

## Options

| Option | Who waits instead | Verdict |
|---|---|---|
| Every leader notes its term in the blob store before it commits | Any cluster whose leader dies during an outage of the store. A leader could still commit without the survivor in its own term | Not built |
| The survivors ignore the dead until two of them agree not to | Any majority after a partition has shifted | Rejected in entry 182 |
| **The same pledge, which a peer or the blob store can lift, and which is lifted as soon as either is missing** | A replica that loses the store and all its running peers within a few seconds, until one of them is back | Chosen. That takes three faults and ends with either of two. The old stall took two, and could need `accept-data-loss` |
| With two stores, lift the pledge in both and check it in either | The majority after a partition shifts from one region to another | Not built, although it would cover a crash while a region is lost. Either store lifts the pledge, and a check needs both |

## Is each part needed?

Each part was removed in turn.

| Removed | Caught in the simulation's `crashes.rs` by |
|---|---|
| The withdrawal reaches a holder or the store | `a_standing_ticket_is_void_once_its_owner_has_worked_without_the_holder` |
| No answer of an absent voter is counted before that | `an_owner_that_cannot_withdraw_its_ticket_keeps_its_pledge` |
| A marker drops the tickets | `a_standing_ticket_is_void_after_a_marker` |
| A holder confirms to one run only | `a_standing_ticket_is_void_after_its_use` |
| The floor includes the holders' logs | No scripted test at the time. `an_owner_on_an_old_disk_elects_nobody_who_lacks_the_holders_entries` was added for it, but never run without this part |
| No answer is given in a later term before the withdrawal | `an_owner_that_cannot_withdraw_its_ticket_answers_nobody_in_a_later_term` |

## What stays open

**Two failures within about 10 s, or a crash while a blob store is down.** There is no ticket then, so the argument of entry 182 applies: the survivor cannot know whether the other two went on without it.

**A majority that restarts without the blob store.** Entry 182 shows why nothing is safe. A ticket does not help, because its holders must keep their memory.

**The three other waits for the blob store**, which [entry 246](246-lending-entries.md) and [a restart during a change of members](bugs/runs-one-restart-during-a-change-of-members-needs-the-blob-store.md) describe. Nothing was built for them, and they are not shown to be necessary in every form.
A survey without the store is now harder to allow, because the store is where a survey voids both kinds of ticket.
