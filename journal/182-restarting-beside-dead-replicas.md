# Restarting beside dead replicas

**What holds today.** A replica that stops cleanly, while the others are no majority without it, leaves a *ticket*. The ticket gives its next run a floor. [A standing ticket](316-standing-tickets.md) covers most crashes. A majority that restarts still waits for the blob store.

## The problem

Without a region, three of five replicas are left. When one of them restarted, it could get neither [a marker nor a survey](008-rollback-guard.md), so lands stopped until the region returned. No survivor could be upgraded or given new settings.

## Options

| Option | Verdict |
|---|---|
| The leader takes the votes from replicas that stay dead | Two replicas of one region could then commit alone, and two older disks of five would lose lands. An operator can choose that with `remove-replica`. Not built |
| The survivors promise to ignore the dead ones, so that a survey needs only the survivors | This covers crashes too. But lifting the promise needs two survivors, so a majority that is up and connected could be stuck after a partition has shifted. Not built |
| A parent process keeps the floor | It does not outlive `systemctl restart` or a reboot. Not built |
| **A ticket** | Chosen |

[An earlier ticket](bugs/log-restart-beside-a-dead-replica-stops-lands.md) was dropped, because an override or a survey could let the replica run without a paused holder noticing. Both are now seen in the blob store.
An accepted loss closes the old trunk there. A survey already needs the store, and now voids every ticket in it. It only lists one more folder, and writes nothing unless a ticket exists.
A program of 0.1.0 voids nothing, so a holder drops its ticket as soon as such a program connects. `guard/ticket.rs` has the argument.

With two stores, the ticket goes to either. It is voided in both, so the one store that is left can confirm it.

## Is each part needed?

Each part was removed in turn, except where the table says otherwise.

| Removed | Caught by the simulation's test |
|---|---|
| A survey voids the tickets | `a_ticket_is_void_after_a_survey` |
| The leader drops its ticket after a marker | `a_ticket_is_void_after_a_marker` |
| A holder confirms to one run only | `a_ticket_is_void_after_its_use` |
| A holder compares its term and membership | `a_ticket_is_void_once_one_holder_is_in_a_later_term` |
| The blob store must show no later term | `a_ticket_is_void_after_an_accepted_loss` is meant to, but was never run without this part |
| A listing needs both stores | `an_old_disk_does_not_trust_the_one_store_that_it_reaches`, and random seeds |

Thirty random seeds caught only the last. No test covers the connection from a program of 0.1.0.

## What cannot be ended safely

**A crash beside dead replicas.** In one run, the region is dead, and survivor R crashes. In another, R was cut off from the other two survivors, landed changes with the region, and came back on an older disk as the region died.
The three survivors have the same disks and have seen the same messages in both runs. They can tell the runs apart only if R had to ask somebody before it helped the region. Then some majority cannot work by itself, as in the second option above.

**A majority that restarts without the blob store.** In one run, five voters restart on intact disks. In another, three of those machines were replaced long ago and boot again, and the other two have older disks, which is a minority of today's voters.
All five answer alike in both runs, so only something outside them can show that the voters have changed. A fixed list of voters would end that, but also the replacing of machines, which a lost region needs.

**The same with one of two stores.** That could be ended, if a new machine got its vote only once both stores had recorded it. [Replacing machines during the outage](181-a-second-blob-store.md#why-the-guard-is-not-weakened) seemed worth more.

**A restart during a change of members, without a store.** `--regions --first 502465` stalled at commit 13ca398. [Its trace](bugs/runs-one-restart-during-a-change-of-members-needs-the-blob-store.md) shows the case above:
three voters of five lost their memory while one store was down.
