# An emptied bucket became the cluster's only store

Tier 1.

**Who found it.** An independent test of moves between buckets.

**How it showed.** An operator emptied the removed bucket before deleting `pairs/` from the remaining one. A replica that still named the removed bucket got the lead, and new contents went only there.

**Cause.** The emptied bucket had a recorded address, and its lack of `pairs/` counted as the operator's word.

**Fix.** One store of a recorded pair must also hold a note of this trunk under `founders/`, or be a prepared replacement.

**Cost.** One more listing for each check, until the removal is recorded.

**Test.** `an_emptied_bucket_does_not_pass_for_the_remaining_one_of_a_pair` in `crates/server/node/tests/replicas/buckets.rs`.
