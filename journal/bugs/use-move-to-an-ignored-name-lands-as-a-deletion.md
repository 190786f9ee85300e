# A move to an ignored name landed as a deletion

Tier 1. Case: `use-move-to-an-ignored-name-lands-as-a-deletion`.

**Found by** a review of the journal, and then an independent test.

**How it showed.** After `mv tools/release.py tools/build/`, `land -m` deleted the file from the trunk without a word.

**Cause.** The search for moves never entered an ignored folder, and compared contents only for files that a rule matched already.

**Fix.** A deleted file that is no rename is sought among all ignored files, except names that end in `~`.

**Cost.** A commit with a deletion lists every ignored folder. If a build has copied the deleted file, the user must commit the deletion by name.

**Test.** `an_ordinary_file_is_noticed_under_an_ignored_name_or_deep_in_an_ignored_folder` in `crates/client/working-copy/tests/working_copy/moves.rs`.
