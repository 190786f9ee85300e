# `scripts/garage` chose an engine that can lose acknowledged objects

Tier 2. It has no case.

**How it showed.** Garage on SQLite lost 2 to 6 of 100 acknowledged objects when two zones lost power together ([the measurement](../050-write-behind-to-garage.md)). The guide asks for LMDB, but the script chose SQLite.

**Cause.** SQLite was the default because it is twice as fast.

**Fix.** A new node uses LMDB. A node that has data keeps its engine. The tests that cut no power ask for SQLite, so that their workload is unchanged.

**Test.** `a_new_store_syncs_each_write_and_an_old_store_keeps_its_engine` in `crates/cli/tests/e2e/garage.rs`. It failed without the fix. It checks the choice of engine, and does not cut the power.

**Attempt to break it.** An independent review read every caller of the script. The fault test on separate machines named no engine, and its scripts are left as they are. Its next run will therefore use LMDB, unless `GARAGE_ENGINE=sqlite` is set on its machines.

**Cost.** A new store from the script takes writes at about half the rate.
