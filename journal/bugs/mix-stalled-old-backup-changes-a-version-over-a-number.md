# A stalled backup by 0.2.0 changes what a version over a number means (open)

**Tier** 1. **Found by** a reading of the code.

**How it shows.** A job of 0.2.0 waits for its bucket to take the list of voided votes. Meanwhile the cluster is upgraded, a stack is saved, and its lower draft lands and is backed out. The job exits with 0. After a restore, `3+d3` has the file that was backed out.

A proxy that held the job's calls to the cluster at 30 points did not show it. Each job gave up with code 75, or had already read the earlier head.

**Cause.** [Only the job's first call can be refused](mix-old-commands-backup-changes-a-version-over-a-number.md), and it comes before the feature level rises.

**Fix.** None has been built. A node could refuse a marked version to every caller of 0.2.0, but old commands and Git gateways read versions with the same call.

**Test.** The case of this name in `tools/cases` shows the fault.
