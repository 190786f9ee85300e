# `cluster rewrite-record` did not adopt a new bucket

Tier 3.

**Who found it.** An independent test of moves between buckets.

**How it showed.** After a rolling restart onto an empty bucket, the command said that the record was intact, and the bucket got no content.

**Cause.** The new leader had written the record, and the guard's refusal came before the adoption.

**Fix.** A replica that knows a leader adopts a new bucket even if it has no record to write.

**Cost.** None.

**Test.** `an_operator_adopts_a_new_bucket_in_which_the_leader_has_written_the_record` in `crates/server/node/tests/replicas/buckets.rs`.
