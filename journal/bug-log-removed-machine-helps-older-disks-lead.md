# Two older disks and a removed machine formed the cluster of an earlier time, and used numbers again (open)

Tier 1. Cases: `log-removed-machine-helps-older-disks-lead`, `log-older-disks-lead-while-the-store-is-down`.

**How it showed.** One of three replicas died and was removed, and the cluster grew to five. The two oldest restarted on disks from before that, and the removed machine booted. The three elected a leader and used acknowledged numbers again.

**Cause.** Two disks are a minority of five, but a majority of the three that those disks name. Every voter that they knew of answered, and none knew of the later members.

**Fix.** Every survey reads [the record in the blob store](bug-former-only-voter-leads-alone.md), and the old disks do not reach it. If a replica's settings name a machine that the best log does not, it waits until it can read that record.

The bug remains if the settings have gone back too, and the blob store is down or silent for 3 s. The three replicas then see exactly what they would see if a cluster that never grew restarted during an outage of the blob store. So no rule can both stop here and keep the promise that lands go on during such an outage. Making `needs_witness` in `guard/survey.rs` always true would end this bug. Every restart of a majority would then wait for the blob store. We have not made that trade.

**Test.** `two_disks_from_before_the_cluster_grew_do_not_form_the_old_cluster` in `tools/simulation/tests/simulation/rollback.rs`. It failed while such a survey did not read the record. The first case holds, and the second shows what remains.

**Attempt to break it.** None yet.

**Cost.** While the blob store is silent, replicas that restart without a leader take 6 s longer. While it is down, they wait for it if their settings still name a removed machine.
