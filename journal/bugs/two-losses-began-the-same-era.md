# Two accepted losses began the same era, so a revocation missed a token and two replicas led for good

Tier 1. Cases: none. An independent review found it.

**How it showed.** A loss was accepted on one replica, which created tokens and then failed. A second loss was accepted on a replica that had not heard of the first. `token revoke` succeeded there, and a token of that name still read the trunk. When the first survivor returned, both replicas led, and gave different files for the same trunk number.

**Cause.** An override took its term, and so its era, only from the replicas within reach. Both overrides got the same term. A token's serial begins with the era, and a revocation covers only lower serials. Neither leader saw a later term than its own.

**Fix.** An override first records its era and its survivor's name in the blob store, under `eras/`. An override with another survivor takes a later era than all that are recorded.

**Test.** `a_second_loss_counts_as_later_although_its_survivor_has_not_heard_of_the_first` in `crates/cli/tests/e2e/review/lost_data.rs`. It failed without the fix. The return of the first survivor was tried with real processes: the replicas disagreed in three runs of three before the fix, and in none of five after it.

**Attempt to break it.** An independent review read the fix, and found nothing. The test of watches now deletes `eras/`, so it still meets two eras of one number and is as strict as before.

**Cost.** `cluster accept-data-loss` needs the blob store, and fails with a retryable error without it. A loss that an older version accepted has no record.
