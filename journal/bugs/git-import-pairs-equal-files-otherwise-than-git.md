# An import gave a moved file another source than `git log --follow` does

Tier 3. Cases: `git-import-pairs-equal-files-otherwise-than-git`.

**How it showed.** One commit moved two equal files. `log` followed the second to other commits than Git did. The same happened to nearly equal files in a real repository (`b393457:reports/git-log-follow.txt`).

**Cause.** The import lets Git pair all of a commit's files at once, and Git then avoids giving two files one deleted source. `git log --follow` seeks the source of one file by itself.

**Fix.** After Git has paired the files, each file chooses again among the sources that Git gave to any file. An unchanged file chooses by Git's rule: a deleted source and an equal name count first, and then the order of paths. For an edited file, the import asks Git whether a source that another file has taken would be better. If so, it runs Git's `--follow` for that file.

**Test.** `files_that_move_together_with_equal_or_similar_ones_are_followed_as_git_follows_them` in `crates/cli/tests/e2e/git.rs`. It failed against the program of 978f3a5.

**Attempt to break it.** An independent review found [two faults in large commits](git-import-chooses-sources-again-in-huge-commits.md), and fixed them. It imported equal, similar and 500 edited moves with this program and with that of a0f6f1e, and got the same Git ids.

**Cost.** Each edited file of a commit with several moves starts a Git process for every 256 moves, up to 128 for the commit. Histories that are imported already keep their sources.
