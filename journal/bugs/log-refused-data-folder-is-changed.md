# An older program changed a data folder before it refused that folder

Tier 3. Cases: `log-refused-data-folder-is-changed`.

**How it showed.** A replica refused a folder whose cluster had a newer feature level. Its storage engine had by then deleted and rewritten some files there. No data was lost.

**Cause.** The feature level was kept only in the state, and opening the state's database tidies it.

**Fix.** Every version checks the folder's `format-N` marks before it opens anything. From level 4 on, a replica adds the mark of its cluster's level beside `format-3`. So this version leaves a folder of level 5 alone, and the programs of commits a0f6f1e and 978f3a5 leave a folder of level 4 alone. The case holds with both.

**Test.** `a_data_folder_is_marked_with_the_feature_level_as_its_format` in `crates/cli/tests/e2e/upgrades/other_formats.rs`. It failed with the program from before the fix. The test before it shows that a folder with an unknown mark stays unchanged.

**Attempt to break it.** An independent review ran rolling upgrades from a0f6f1e and from 978f3a5. Two upgraded replicas had no new mark, and went back to the older program. After the level had risen, a replica whose mark was deleted and one whose folder was wiped both made the mark again. The older programs refused a folder without the mark, and left one with the mark unchanged. A backup of that cluster could be restored. Nothing was found.

**Cost.** A data folder has one more empty file. The mark is made just after the level has risen, and is not synced. After a crash at that moment, an older program still tidies the folder before it refuses. So does a0f6f1e with a folder of level 3, because 978f3a5 must be able to open that folder.
