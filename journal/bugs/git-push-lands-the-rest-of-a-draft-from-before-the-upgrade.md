# A push landed the rest of a draft from before the upgrade

Tier 1.

**Found by** a review of the earlier fixes.

**How it showed.** A commit without a change id was pushed for review under 0.2.0. A reviewer took a file out, and landed the draft. After `git pull --rebase`, a push landed that file.

**Cause.** Release 0.2.0 kept no hash of the pushed commit, so the gateway found no draft for it.

**Fix.** Each push asks once for the versions from 0.2.0 that have its subjects. The search starts 15 minutes before the oldest author's date, and ends at the first version with a mark or a hash.
A commit belongs to such a version if it still holds one of the version's edits. If the version has expired or the file was renamed, the pusher's name and the date decide.

**Cost.** A push makes one more request. With old dates, that request reads every version between those dates and the upgrade. It gives at most 4,096 versions.

**Test.** `a_push_does_not_land_the_rest_of_a_commit_that_was_reviewed_before_the_upgrade`
