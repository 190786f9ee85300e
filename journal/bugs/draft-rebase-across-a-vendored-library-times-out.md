# A rebase across a land of many new files timed out

Tier 3, and new since 0.2.0. An independent test of the fixes of renames found it.

**How it showed.** One land added 10,000 files and edited 300 that a draft also edits. `draft rebase` exited with code 75 each time.

**Cause.** `may_be_mixed_up` read and compared all added files again for each contested file.

**Fix.** [One pass judges all contested files](../394-one-pass-over-a-change.md). The rebase takes 1.7 s in a debug build.

**Cost.** The pass keeps the hashes of the contested files' lines in memory, for up to 64 MiB of text.

**Test.** `each_text_is_read_once_for_all_expected_files` in `crates/core/model/src/mix_up.rs`.
