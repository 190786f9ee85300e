# A replica brought a removed or replaced bucket back

Tier 3.

**Who found it.** A reading of the code, and an independent test of moves between buckets.

**How it showed.** A replica with the old pair in its configuration took the lead, and recorded that pair again. A replacing bucket then missed new contents.

**Cause.** A retired bucket looked like one that is being added.

**Fix.** [A bucket with an outdated seal and a partner's note is refused](../408-a-retired-bucket-stays-retired.md).

**Cost.** To add a removed bucket again, an operator deletes `pairs/` from it.

**Test.** `a_replica_that_names_a_replaced_second_bucket_does_not_bring_it_back` in `crates/server/node/tests/replicas/buckets.rs`.
