# A range was wrong after an import through an old cache

Tier 2.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** `log v1..v2` listed a merged commit, even after the upgrade.

**Cause.** A node of 0.2.0 drops the record of what a merge brings in.

**Fix.** An import that has such a record first sends a query which 0.2.0 does not know, and stops if that is refused.

**Cost.** Most histories with merges can be imported by the new command only after the servers are upgraded.

**Test.** `an_import_stops_before_an_old_cache_drops_what_a_merge_brings_in`
