# A stalled backup by 0.2.0 changes what a version over a number means

[Decision 500](../500-one-order-of-upgrade.md) has ended this bug, and its case is deleted.

**Tier** 1. **Found by** a reading of the code.

**How it shows.** A job of 0.2.0 waits for its bucket to take the list of voided votes. Meanwhile the cluster is upgraded, a stack is saved, and its lower draft lands and is backed out. The job exits with 0. After a restore, `3+d3` has the file that was backed out.

A proxy that held the job's calls to the cluster at 30 points did not show it. Each job gave up with code 75, or had already read the earlier head.

**Cause.** [Only the job's first call can be refused](mix-old-commands-backup-changes-a-version-over-a-number.md), and it comes before the feature level rises.

**A failed attempt.** We built a refusal of the call `draft-events` to callers of protocol 6, once no replica or cache ran 0.2.0. It stopped the stalled job.
But `verify` of 0.2.0 makes the same call, and then [reported damage in every upgraded cluster with a draft](mix-old-verify-calls-an-upgraded-cluster-damaged.md). That takes only plain use, so we removed the refusal.

These rules were judged by reading the code of 0.2.0.

| Rule | Why not |
|---|---|
| Refuse a marked version, or its event, to every caller of 0.2.0 | `verify` reads both with the same calls, and old commands and Git gateways read versions |
| Refuse only a token that has called `voided-events` | The stalled job made that call to a node of 0.2.0, which kept no record. One token may also serve both commands |
| Refuse the events only at regional caches, which `verify` does not ask for them | A backup may ask the replicas too, and an old Git gateway relays the call for its own callers |

**Test.** The case of this name in `tools/cases` shows the fault.
