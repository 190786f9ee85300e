# An import was very slow on many edited moves, and could not finish an older program's split commit

Tier 3. It has no case.

**How it showed.** A commit that moves and edits 500 files took 24 s instead of 0.5 s, and the time grew with the square of the moves. Also, the program of a0f6f1e stopped between the parts of a commit that moves equal files, and the newer program could not go on.

**Cause.** [Each file chose its source again](git-import-pairs-equal-files-otherwise-than-git.md), in commits of any size. An edited file starts Git processes for that. A part with other sources is not the part that has landed.

**Fix.** Like Git's own search for renames, the second choice has a limit. The edited files keep Git's pairs if choosing again would take over 128 comparisons. All files keep them in a commit that may be split: one with over 7,000 files, or over 150,000 names in their paths.

**Test.** The two tests in `crates/admin/git/src/import/tests.rs` whose names end in `keeps_the_sources_that_git_gives_it_as_a_whole`. Both failed without the fix.

**Attempt to break it.** An independent review killed the imports of commits a0f6f1e and 978f3a5 after the first of four parts of a commit that moves two equal files. This program finished both imports. By reading, 7,000 files with the longest paths and sources fit in one land, beside the longest message.

**Cost.** In such a commit, a file that has several equal or similar sources gets the one that `git log -C` shows. `git log --follow` may choose another.
