# `git pull --rebase` drops lost commits after a second loss whose survivor has not heard of the first (open)

Tier 1. Cases: `git-pull-after-two-losses-drops-commits`.

**How it showed.** A loss was accepted on one replica, and a new clone pushed a commit. A second loss was accepted on a replica that had been off all the time. `git pull --rebase` then exited 0 and dropped the commit.

**Cause.** A clone's URL names its history by the number of accepted losses. Each of the two survivors counts one loss, so both histories have the same name.

**Fix.** None. Requiring the name in every URL, which ended [the other ways to this bug](bug-git-pull-with-another-user-name-drops-commits.md), does not help here. Each override needs an id of its own in the log, which was not tried.

**Test.** The case shows the bug.

**Attempt to break it.** None yet.

**Cost.** None.
