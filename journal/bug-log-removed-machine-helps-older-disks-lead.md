# Two older disks and a removed machine formed the cluster of an earlier time, and used numbers again

Tier 1. Cases: `log-removed-machine-helps-older-disks-lead`, `log-older-disks-lead-while-the-store-is-down`.

**How it showed.** One of three replicas died and was removed, and the cluster grew to five. The two oldest restarted on disks from before that, and the removed machine booted. The three elected a leader and used acknowledged numbers again.

**Cause.** Two disks are a minority of five, but a majority of the three that those disks name. Every voter that they knew of answered, and none knew of the later members.

**Fix.** Every survey must read [the record in the blob store](bug-former-only-voter-leads-alone.md), and the old disks do not reach it. A replica that cannot read the record waits. Its status says whether to bring the blob store back, or to run `accept-data-loss` because the record is damaged. A replica that finds a leader makes no survey, so replicas can still restart in turn during an outage of the blob store.

**Test.** `two_disks_from_before_the_cluster_grew_do_not_form_the_old_cluster` in `tools/simulation/tests/simulation/rollback.rs`. We ran it with each of the two earlier rules, and it failed with both. The first did not read the record in such a survey. The second went on if the blob store failed and the settings named no other machine. `the_override_gets_past_a_damaged_record_and_loses_nothing` covers the override. Both cases hold, and so do 1,100 new seeds of the simulation.

Seven tests failed with the fix, because they expected replicas that start together to elect a leader without the blob store. [No replica can do that safely](bug-log-restart-without-the-blob-store-stops-lands.md), so that expectation was replaced:

- Five tests in `crates/server/node/tests/replicas/contents.rs` now start their cluster with the blob store, and then restart each replica in turn without it. The rest of each test is unchanged.
- In the two sweeps of the simulation, seeds 34 and 102 were stuck before the spare replica was retired. That step still leaves the blob store as it is, and gives the members the same time. It ends the outage only if that time has passed, there is no leader, and the guard holds back a majority. The members must then become ready. The step now also fails if replicas that have all restarted go on without the blob store. The seeds and their faults are unchanged.

**Attempt to break it.** The second case broke a first fix, which did without a blob store that was down. The present rule has had no review yet, and neither have the replaced expectations.

**Cost.** If so many replicas restart that the rest have no leader, [lands stop until the blob store answers](bug-log-restart-without-the-blob-store-stops-lands.md). That includes a cluster's first start, and each restart in a cluster of two. If the newest record is damaged, such a restart needs `accept-data-loss`.
