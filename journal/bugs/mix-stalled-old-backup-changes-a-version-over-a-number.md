# A stalled backup by 0.2.0 changed what a version over a number means

**Tier** 1. **Found by** a reading of the code.

**How it showed.** A job of 0.2.0 waited for its bucket to take the list of voided votes. Meanwhile the cluster was upgraded, a stack was saved, and its lower draft landed and was backed out. The job exited with 0. After a restore, `3+d3` had the file that was backed out.

A proxy that held the job's calls to the cluster at 30 points did not show it. Each job gave up with code 75, or had already read the earlier head.

**Cause.** [Only the job's first call was refused](mix-old-commands-backup-changes-a-version-over-a-number.md), and it came before the feature level rose.

**Fix.** A job learns of each version from the call `draft-events`. In 0.2.0, only backups and regional caches ask that call for events. So a node refuses it to a caller of protocol 6 once no replica or cache runs 0.2.0.
Versions get their marks under the same condition. The replica states it in the answer, so that a new cache can refuse its own caller.

Two other rules were rejected. Refusing the marked version itself would stop old commands and Git gateways. Refusing from feature level 6 on would stop the runners that follow drafts through an old cache, which calls with their tokens.

**Cost.** Such a run fails, and says what to upgrade. While a cache still runs 0.2.0, a stalled run goes on, and stores the newest events as if they were from before the upgrade. No version has a mark then.

**Test.** `an_old_job_that_began_before_the_upgrade_gets_no_events_that_it_would_change`.
