# A bucket that had missed a seal was refused

Tier 3.

**Who found it.** An independent test of moves between buckets.

**How it showed.** A bucket was down during an election. When the other bucket was lost later, replicas with their own endpoints stored nothing.

**Cause.** Only a folder was sealed again after an outage.

**Fix.** The leader's regular check gives each recorded bucket the seal that it lacks.

**Cost.** One listing of each bucket every 30 s.

**Test.** `a_bucket_of_a_pair_gets_the_seal_that_it_lacks` in `crates/server/node/tests/replicas/buckets.rs`.
