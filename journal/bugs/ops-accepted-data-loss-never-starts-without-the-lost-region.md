# An accepted loss voided all keys, and then waited for a lost blob store

Tier 3. Cases: `ops-accepted-data-loss-never-starts-without-the-lost-region`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** With one of two stores lost, the command succeeded, and the survivor never started the new trunk.

**Cause.** The takeover lists both stores, and the command checked neither.

**Fix.** Each replica lists and writes `positions/` when it describes its disk. The command refuses if the survivor cannot, and says how to remove a lost store. The operator's machine need not reach the stores.

**Cost.** Removing the store takes one more restart of the replicas.

**Test.** `nothing_is_given_up_while_the_new_trunk_would_wait_for_a_blob_store` in `crates/cli/tests/e2e/data_loss.rs`.
