# Which waits for the blob store can end

**What holds today.** A majority that has passed the guard elects a leader without the blob store, even if the longest log is lost or only a restarted replica holds it. A replica that has not passed the guard still needs the store.

## The problem

[Entry 316](316-standing-tickets.md) left five stalls open. Each now had an attempt in code, and ran in the simulation.

| Stall | Attempt | Outcome |
|---|---|---|
| The longest log is lost before an election | Repeat the survey with the record that the process read before | Unsafe. A removed machine helped an old disk to lead, in `without_the_blob_store_no_floor_falls_below_a_change_of_members` |
| The same | The same, but only if the best log names the same members as before | **Kept.** `guard/survey.rs` has the argument. The repeat begins once the store has failed for 10 s, or has been silent for 30 s |
| The others lag by more than the only holder's log, or have diverged from it | Copy its state, or replace the tail that differs | **Kept.** `lending.rs` has the argument |
| One disk is emptied and a second replica restarts | Let a survey do without the store if a replica that has passed the guard answers | Unsafe. In `a_replica_that_kept_running_does_not_stand_in_for_the_blob_store`, a removed machine and one old disk elected a leader that lacked acknowledged lands |
| All replicas restart | The attempt above asks for more evidence than this case has | Unsafe for the same reason |
| A crash just after another replica died | Let a survey do with a majority's answers and the store | Unsafe. In `a_standing_ticket_is_void_once_its_owner_has_worked_without_the_holder`, an old disk passed the guard beside a replica that lacked acknowledged lands |

The last three cannot be ended. Each has a twin run in which the same machines hold and hear the same, and going on loses lands. [Entry 182](182-restarting-beside-dead-replicas.md) gives those runs.

## Copying a state that nobody has compared

[Entry 246](246-lending-entries.md) rejected this, because a faulty state could gain a majority. So a replica copies a state only if every other voter answers, and none that runs has got as far.
With a working store, such a lender would become the leader and send the same state.

## What is left

If the lost log held a change of the members that no other log has, the floors stay until the store is back. The first attempt shows why they must.

## Evidence

The 200 seeds from 8355000 passed on a draft of this change, and the 50 from 8359000 on its final form. Each ran plain, with `--losses` and with `--regions`.
