# A replaced machine answered for its successor, so a replica that lacked acknowledged lands was elected

Tier 1. Cases: `log-emptied-old-machine-answers-for-its-successor`.

**How it showed.** In the simulation, a replaced machine booted again and kept running. The leader and the successor acknowledged lands. The successor then went down, and the leader restarted on an older disk. The third replica was elected without those lands. After a first fix, the same still happened if the old machine had an empty disk. Two more schedules lost lands. In one, a learner answered for the voter that it was about to replace. In the other, the third replica had missed the whole replacement, so no remaining disk named the successor.

**Cause.** A starting replica asks every member how far it is, and it matched the answers by name. But a disk of the same name elsewhere does not show that the member's disk is gone.

**Fix.** An answer counts for a voter only if it comes from that voter's disk, or from that voter's address. The same holds for the asking replica's own disk. If any voter's answer comes from another disk, that machine may have been retired since. The replica then waits for [the record in the blob store](former-only-voter-leads-alone.md), which names every machine before it gets a vote.

**Test.** `a_replaced_machine_with_an_empty_disk_does_not_answer_for_its_successor`, `a_learner_does_not_answer_for_the_voter_that_it_is_to_replace` and `an_emptied_machine_does_not_hide_that_it_was_replaced` in `tools/simulation/tests/simulation/rollback.rs`. Each failed with the old rule. `a_replaced_machine_does_not_answer_a_survey_for_its_successor` failed without the first fix.

**Attempt to break it.** An independent review of the first fix found the empty disk. A second review read the present rule, ran its tests, and found no fault. A retired machine that starts on its own old disk is [a bug of its own](log-removed-machine-helps-older-disks-lead.md).

**Cost.** If a member is dead and another replica restarts, a replacement at a new address no longer ends the wait. It must start at the member's address, or the operator must run `accept-data-loss`. If one disk is empty or damaged and the others have no leader, a replica that restarts also waits for the blob store.
