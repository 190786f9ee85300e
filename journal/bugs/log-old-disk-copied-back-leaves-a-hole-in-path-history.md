# An old copy of a data folder left a hole in path history

**Found by** an independent test of the replicas.

**How it showed.** An older copy of a replica's data folder was copied over the newer files. The log of a file then listed 51 of its 171 lands.

**Cause.** The database of derived data replayed the old tables and the newest journal. That journal's cursor claimed the rows in between.

**Fix.** Each commit moves a marker, and a database with a gap in its markers is derived again. The Git gateway's databases got the same check. See [the decision](../310-noticing-lost-commits.md).

**Cost.** Two small rows for each commit. A hole that arose under 0.2.0 is not noticed.

**Test.** `only_the_loss_of_the_newest_commits_is_accepted` and `a_store_that_has_lost_its_first_commits_is_derived_again`
