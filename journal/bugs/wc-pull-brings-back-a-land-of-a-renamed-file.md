# `pull` brought back a backed-out change if its land had another name for the file

Tier 1. It has no case.

**How it showed.** A commit edited `a`. The trunk renamed `a` to `b`, a colleague landed the commit's draft with the edit in `b`, and the land was backed out. The author's `pull` exited 0, and `land` brought the edit back. The same happened if an older local commit had renamed the file, or if the land gave a new file another name. A land that had only the old name of a file which the commit renamed turned the rename into a copy, and that copy missed later backouts. A backed-out deletion or rename came back too, if an older commit had renamed the file.

**Cause.** `pull` compared a commit with its land path by path, and so did not see that two paths were one file.

**Fix.** `pull` follows the renames of the local commits, of the trunk and of the land to find the land's edit of each file, and pairs new files by their contents. It then merges what the trunk has undone of that edit, as it does for a file with one name. Half of a rename no longer counts as landed, and the second merge never drops the new name of a renamed file without a conflict.

**Test.** `a_backed_out_land_does_not_come_back_if_it_has_another_name_for_the_file` and `a_land_of_half_of_a_rename_neither_copies_nor_deletes_the_file` in `crates/cli/tests/e2e/working_copy/landed.rs`. Both failed with the sources from before the fix. `a_backed_out_rename_of_a_file_that_an_older_commit_has_renamed_becomes_a_conflict` was added later, with a case for a deletion. The same steps went wrong in a script, with the binary from before that addition.

**Attempt to break it.** An independent review ran 160 random histories of renames on both sides, amendments, pulls and backouts in plain checkouts. No edit of an existing file came back without a conflict. A new file did, if it had been rewritten or if a pull came before the backout. That [is fixed](wc-pull-keeps-a-new-file-that-landed-under-another-name.md).

**Cost.** If a land differs from its commit, `pull` asks for the history of each of the commit's files that the land lacks.
