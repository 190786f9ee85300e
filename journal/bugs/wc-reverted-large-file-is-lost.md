# `revert` of a very large new file was suspected of losing it (false alarm)

Found by a review of the documentation, which said that no snapshot holds a new file of over 100 MiB.

**What was tried.** After `revert` of such a file by its name, `undo` brought it back, because a command stores every file that it is allowed to remove.
`shelve` refuses, also after `track`, although the reference said otherwise. The reference was corrected.

**Test.** `neither_revert_nor_shelve_loses_a_very_large_new_file` in `crates/cli/tests/e2e/working_copy/ignoring.rs`.
