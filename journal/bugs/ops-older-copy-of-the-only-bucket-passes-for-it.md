# An older copy of the only bucket passed for it

Tier 1.

**Who found it.** An experiment during the work on [retired buckets](../408-a-retired-bucket-stays-retired.md).

**How it showed.** An older copy took the bucket's address for one land. When the real bucket returned, that land's content was missing.

**Cause.** A bucket at the recorded address needed no seal, and it got a new one only from each new leader.

**Fix.** [Every round of stored contents has a seal](../413-a-buckets-seal-is-read-back.md), which the bucket must hold once the replicas have dropped those contents. Without it, they drop nothing more, and call no object absent.

**Cost.** About once a minute while contents are stored, a put, a deletion, a few listings and a log entry. One more read for each answer `not_found`, and for each check of the leader. The replicas keep a content up to a tenth longer. To go on with an older copy, an operator must create one empty object.

**Test.** `what_lands_beside_an_older_copy_of_the_bucket_reaches_the_real_one` and the two tests after it in `crates/server/node/tests/replicas/buckets.rs`.
