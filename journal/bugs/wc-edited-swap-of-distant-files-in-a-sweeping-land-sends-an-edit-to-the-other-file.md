# In a sweeping land, a swap of two distant files sent an edit to the other file

Tier 1. An independent test of working copies found it.

**How it showed.** One land swapped two similar files, edited both, and edited 100 others. An edit of billing's settings then merged into those of search.

**Cause.** A file was compared with only the 96 nearest edited files of its change.

**Fix.** [A file is compared with all files of its change](../394-one-pass-over-a-change.md), in one pass.

**Cost.** A merge across a sweeping land reads both versions of that land's files of a similar size. The entry has the figures.

**Test.** `an_edited_swap_of_distant_files_is_noticed_in_a_sweeping_land` in `crates/client/working-copy/tests/working_copy/identity.rs`.
