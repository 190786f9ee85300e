# Compaction read dead values, trusted their lengths, and failed on their damage again and again

Tier 3. It has no case.

**How it showed.** In a test, the stored length of a dead value was damaged. Compaction reserved the 4 GB that the length named, and then failed. A replica with less memory would have ended. A larger one would have reopened its state for ever, because its scan for damage reads only live values.

**Cause.** The engine keeps large values in files of their own. When a quarter of such a file is dead, compaction may copy the live values out of it. It then reads the whole file by its stored lengths.

**Fix.** That copying is switched off, so compaction never reads a file of values. The file is deleted once all of its values are dead. Contents leave the state in about the order in which they came, and tree nodes are never deleted, so the copying gained little. The engine stores this setting when it creates a table. A database from an earlier version therefore keeps the old behaviour until a snapshot or a rebuild replaces it.

**Test.** `compaction_reads_no_dead_value_and_deletes_files_of_dead_values` in `crates/server/database/src/disk/mod.rs`. It failed without the fix.

**Attempt to break it.** None yet.

**Cost.** A file of values keeps its disk space until its last value is dead. That was not measured.
