# `git pull --rebase` dropped lost commits after a second loss whose survivor had not heard of the first

Tier 1. Cases: `git-pull-after-two-losses-drops-commits`.

**How it showed.** A loss was accepted on one replica, and a new clone pushed a commit. A second loss was accepted on a replica that had been off all the time. `git pull --rebase` then exited 0 and dropped the commit.

**Cause.** A clone's URL names its history by the number of accepted losses. Each of the two survivors counted one loss, so both histories had the same name.

**Fix.** [The blob store now records each loss](two-losses-began-the-same-era.md), so the second survivor counts both.

**Test.** `a_second_loss_counts_as_later_although_its_survivor_has_not_heard_of_the_first` in `crates/cli/tests/e2e/review/lost_data.rs`. The case holds with the fix, and was removed.

**Attempt to break it.** An independent review read the fix and its test, and found nothing.

**Cost.** None.
