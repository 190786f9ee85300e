# Two intact replicas of three elected nobody after the longest log was lost, while the blob store was down (open)

Tier 3. It has no case.

**How it showed.** Seed 7017544 of the simulation got stuck at 237b3e2e. All replicas lost power, restarted and passed the guard. Before they elected a leader, the former leader's log was damaged, and then the blob store went down. The two intact replicas waited for "a leader". That breaks two promises: lands go on while a minority of the disks is lost, and while the blob store is down. Nothing is lost.

**Cause.** A restarted replica takes the best log in its survey as its floor, and votes for no log below it. That log can end in entries that nobody else holds. If it is lost, no candidate reaches the floor. In the seed, both floors were at entry 364, and the intact logs ended at 363 and 323. `refresh_floor` lowers such a floor with a new survey, but [every survey reads the blob store](log-restart-without-the-blob-store-stops-lands.md). The status does not name the blob store as the obstacle.

**Fix.** None was tried, because the bug was found just before a release. The wait ends by itself when the blob store is back. `accept-data-loss` does not end it sooner, because it needs the blob store too. A later survey might reuse the record that the first one read, but we have not shown that this is safe.

**Test.** `lands_go_on_without_the_blob_store_when_the_longest_log_is_lost` in `tools/simulation/tests/simulation/floors.rs` shows the bug, and is expected to fail. The other test in that file shows that the override fails, that lands resume with the blob store, and that nothing is lost.

**Attempt to break it.** A reviewer read both tests. They show the symptom: no land succeeds for 30 s, the override fails and names the blob store, and lands resume when the blob store is back. The expected failure names its message, so a failure in the setup cannot pass for it. They do not prove the cause. Neither asserts that the damaged log was the longest or that a floor is above the intact logs, and no control runs with a shorter log damaged. Neither checks what the status says.

**Cost.** None.
