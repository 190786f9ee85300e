# A version's number was used twice if a majority answered `accept-data-loss`

Tier 1. It has no case.

**How it showed.** A cut-off leader held a save that had not committed. The other two replicas gave its number to other files. One of them died, and the other came back on an older disk. After `accept-data-loss`, the number named the leader's save, so a late approval of the lost version would count for it.

**Cause.** Only a survivor that became the sole voter wrote the command that [renumbers such saves](mix-a-leaders-uncommitted-save-takes-a-lost-number.md). A majority merely held an election. For the same reason it recorded no kept trunk numbers, so older tokens needed `base_id` for every existing path.

**Fix.** The override first stops every replica that answers, and lets none vote for a log without an entry of the new era. It checks that no log has changed meanwhile. The replica with the best log then writes that command as the era's first entry, so it alone can be elected.

**Test.** `no_save_takes_a_lost_number_if_an_older_disk_completes_the_majority` in `tools/simulation/tests/simulation/overrides.rs`. It failed before the fix was written. The first form of the fix sent each order once, and overrides that ran at the same time could then leave every replica stopped. Each order is now repeated until it has taken effect. `overrides_that_overlap_leave_a_majority_with_a_leader` failed without that.

**Attempt to break it.** An independent review cut the power of either replica in the middle of an override, with 200 seeds. In half of them the third replica then returned. No land was lost, and a second override worked wherever one was needed. `an_interrupted_override_with_a_majority_can_be_repeated` keeps 24 such runs. The review also ran the override beside a replica of a0f6f1e and one of 978f3a5, with the best log on either side, and lands went on each time. It ran 400 seeds of random faults, which include no override. By the code, two overrides that reach different replicas and claim an era in the same moment can still choose different survivors. That was not tried.

**Cost.** A version that was saved at the last moment may get a new number even if nothing was lost. If the command or the chosen replica dies before the election, the command must be run again. Two messages between replicas have a new field. If the replica with the best log is an older version, the override works as before.
