# A killed pull that could not finish blocked `commit`

Tier 3. A test that kills commands found it.

**How it showed.** While a folder that the pull had yet to change was read-only, `commit` of another file failed.

**Cause.** The state has room for one unfinished move, and that move's slots belong to the newest operation.

**Fix.** A commit changes no file, so it saves the unfinished move again, with the number of the operation that has its slots. The next command renames that folder, which is safe to repeat after a kill. The snapshot reads each file as the move will leave it, so it cannot undo a colleague's land.

**Cost.** None. `undo` still refuses, because it needs a move of its own (`wc-obstacle-after-a-killed-pull-blocks-undo`). So does a commit that would depend on the outcome of the move: in a mount, beside conflicts or changed ignore rules, or after a later edit of one of its files.

**Test.** `other_files_can_be_committed_while_an_obstacle_keeps_a_killed_pull_from_finishing` in `crates/cli/tests/e2e/working_copy/plans.rs`.
