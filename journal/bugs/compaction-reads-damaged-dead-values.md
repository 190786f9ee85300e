# Compaction read dead values, trusted their lengths, and failed on their damage again and again

Tier 3. It has no case.

**How it showed.** In a test, the stored length of a dead value was damaged. Compaction reserved the 4 GB that the length named, and then failed. A replica with less memory would have ended. A larger one would have reopened its state for ever, because its scan for damage reads only live values.

**Cause.** The engine keeps large values in files of their own. When a quarter of such a file is dead, compaction may copy the live values out of it. It then reads the whole file by its stored lengths.

**Fix.** That copying is switched off, so compaction never reads a file of values. The file is deleted once all of its values are dead. Contents leave the state in about the order in which they came, and tree nodes are never deleted, so the copying gained little. The engine stores this setting when it creates a table. So before a database from an earlier version is opened, its stored setting is changed.

**Test.** `compaction_reads_no_dead_value_and_deletes_files_of_dead_values` in `crates/server/database/src/disk/mod.rs`. It failed without the fix. `compaction_reads_no_dead_value_in_a_database_from_an_earlier_version` failed while the stored setting was left as it was.

**Attempt to break it.** A review ran the test on a database with the earlier setting, where the fault remained. That is fixed. A second review upgraded replicas from a0f6f1e and 978f3a5, killed each 25 times as it started, and took it back to the older program. `verify` found no damage, and no replica logged an error. The review also read which tables keep values apart, and found one that mixes lasting values with dead ones. A Git gateway overwrites its short list of the commits that a token has fetched, and the space of the old lists now stays in use.

**Cost.** A file of values keeps its disk space until its last value is dead. That was not measured.
