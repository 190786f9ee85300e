# A running majority elected nobody while the blob store was down

Tier 3.

**Who found it.** Seed 7017544 of the simulation, at 237b3e2e.

**How it showed.** All replicas lost power, restarted and passed the guard. Before they elected a leader, the former leader's log was damaged, and then the blob store went down. The two intact replicas waited until it was back. They also waited if [a restarted replica alone held the newest lands](log-only-holder-waits-behind-the-guard.md), and their logs ended before its log began, or had diverged from it.

**Cause.** A restarted replica takes the best log in its survey as its floor, and votes for no log below it. Only a new survey could lower a floor that no log reached, and every survey read the blob store. A replica behind the guard lent only entries that followed the borrower's last one.

**Fix.** A repeated survey may reuse the record that the process has read, if the members are the same. A borrower replaces a tail that differs, or copies the lender's state. See [entry 356](../356-fewer-waits-for-the-blob-store.md).

**Test.** `lands_go_on_without_the_blob_store_when_the_longest_log_is_lost`, `a_majority_that_lags_by_more_than_the_log_copies_a_snapshot` and `a_majority_whose_logs_have_diverged_replaces_their_tails` in the simulation's `floors.rs`. All failed before the fix.

**Cost.** One more kind of connection between replicas, which release 0.2.0 refuses.
