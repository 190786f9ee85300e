# Two older disks and a removed machine formed the cluster of an earlier time, and used numbers again

Tier 1. Cases: `log-removed-machine-helps-older-disks-lead`, `log-older-disks-lead-while-the-store-is-down`.

**How it showed.** One of three replicas died and was removed, and the cluster grew to five. The two oldest restarted on disks from before that, and the removed machine booted. The three elected a leader and used acknowledged numbers again.

**Cause.** Two disks are a minority of five, but a majority of the three that those disks name. Every voter that they knew of answered, and none knew of the later members.

**Fix.** Every survey must read [the record in the blob store](former-only-voter-leads-alone.md), and the old disks do not reach it. A replica that cannot read the record waits. Its status says whether to bring the blob store back, or to run `accept-data-loss` because the record is damaged. A replica that finds a leader makes no survey, so replicas can still restart in turn during an outage of the blob store.

**Test.** `two_disks_from_before_the_cluster_grew_do_not_form_the_old_cluster` in `tools/simulation/tests/simulation/rollback.rs`. We ran it with each of the two earlier rules, and it failed with both. The first did not read the record in such a survey. The second went on if the blob store failed and the settings named no other machine. `the_override_gets_past_a_damaged_record_and_loses_nothing` covers the override. Both cases hold, and so do 1,100 new seeds of the simulation.

Seven tests failed with the fix, because they expected replicas that start together to elect a leader without the blob store. [No replica can do that safely](log-restart-without-the-blob-store-stops-lands.md), so that expectation was replaced:

- Five tests in `crates/server/node/tests/replicas/contents.rs` now start their cluster with the blob store, and then restart each replica in turn without it. The rest of each test is unchanged.
- In the two sweeps of the simulation, seeds 34 and 102 were stuck before the spare replica was retired. That step still leaves the blob store as it is, and gives the members the same time. It ends the outage only if that time has passed, there is no leader, and the guard holds back a majority. The members must then become ready. The step now also fails if replicas that have all restarted go on without the blob store. The seeds and their faults are unchanged.

**Attempt to break it.** The second case broke a first fix, which did without a blob store that was down. An independent review then checked the present rule and the replaced expectations:

- The old expectation was wrong. The review ran the second case on 8451a30e, which met that expectation, and number 2 was acknowledged twice. It holds with the fix. The three machines in that case see what three restarted replicas see in the old tests, so no rule can pass both.
- The five tests keep every limit, request and assertion. Each process that they test still starts with the blob store down. One had already gone from one replica to three, because a single replica cannot start in that way.
- The sweeps keep their seeds, faults and time limit. Four of their 340 runs end the outage, and in each of them no replica had passed the guard. But the exception was too wide, because an old list of voters on a replica that could not campaign was enough for it. Now only the lists of replicas that have passed the guard count.
- Commit 97d995c8 narrowed the exception again. If no replica that has passed the guard has a list, the other replicas' lists decide, and if there is no list at all, nothing is excused. Somebody else has checked that form. Whatever it excuses, both earlier forms excused too.
  That review printed the lists each time the question arose, at 90c934e0. In the 300 seeds of the first sweep and the 40 of the second, the outage was ended three times, and no replica had passed the guard. In 700 further seeds it was ended nine times, and each time every list lacked a majority.
  One short list is enough for the exception, although another replica's list could have a majority. None of those runs had such lists. The exception was refused once, in [seed 371](runs-one-restart-during-a-change-of-members-needs-the-blob-store.md), where the earlier forms refuse it too.
- The review flipped a bit at six places in a record, garbled it, and changed its name. The replicas either went on or said what to run, and `accept-data-loss` got past a garbled record and a raised name. It did not get past [a record that could not be read](an-unreadable-record-blocks-the-override.md).
- A record has no checksum. By reading, one changed byte in it cannot lose a land. A changed length makes it invalid. A newcomer is recognised by its id or by its name and address, and one byte changes only one of those. A changed address can at most cause a wait. A name that is changed to a lower position has the effect of a deleted record, which is not noticed.

**Cost.** If so many replicas restart that the rest have no leader, [lands stop until the blob store answers](log-restart-without-the-blob-store-stops-lands.md). That includes a cluster's first start, and each restart in a cluster of two. If the newest record is damaged, such a restart needs `accept-data-loss`.
