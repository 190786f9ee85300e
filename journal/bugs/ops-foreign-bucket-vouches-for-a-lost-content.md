# A foreign bucket could vouch for a content that the real one had lost

Tier 2, suspected.

**Who found it.** A reading of the code, after an earlier fix had guarded other reads.

**How it showed.** It was not reproduced. By the code, a replica that names another bucket could find a content there that the real bucket has lost, and accept a land that names it without sending it.

**Cause.** Three kinds of read did not ask whether the bucket is the cluster's: the search for lost contents, the check of staged blobs, and the search for a waived chunk.
The second could spare an upload in the same way. The third could only delay an erasure, because a chunk list that is not found counts as having any chunk.

**Fix.** All three get their store from `Replica::own_store`. An older copy at the right address still vouches for what it holds, which matters only if the real bucket has also lost that very content.

**Cost.** None for a replica that names the recorded address.

**Test.** `a_foreign_bucket_does_not_vouch_for_a_content_that_the_real_one_has_lost` in `crates/server/node/tests/replicas/buckets.rs`. It fails without `own_store`, but its land meets an earlier guard first. No test covers the three new guards by themselves.
