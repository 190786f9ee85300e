# A picked rename left the branch's edits behind, and `cat` read the trunk

**How it showed.** The trunk renamed a file that a branch had edited. `pick` then reported a conflict at the old name, and wrote the new file without the branch's edits.
Whoever resolved that by deleting the old file lost those edits. `backout` of a rename shares the code.

Also, in a working copy of a branch, `cat`, `ls` and `diff --from` read the trunk's head, while `log` and `blame` read the branch.

**Why.** The new commit's renames were recorded only after its merge. The three reads never looked at the working copy.

**The fix.** The renames are recorded before the merge too, and the reads default to the branch's head. The tests are
`picking_or_backing_out_a_rename_moves_the_branchs_own_edits_along` and `a_working_copy_of_a_branch_pulls_lands_and_saves_drafts_there`.
