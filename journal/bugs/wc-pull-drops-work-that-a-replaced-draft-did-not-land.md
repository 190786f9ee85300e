# `pull` dropped committed work that another version of its draft had not landed

Tier 1. Cases: `wc-pull-drops-work-that-a-replaced-draft-did-not-land`.

**How it showed.** Another working copy took a draft, left out or rewrote one file, and landed it. The author's `pull` exited 0, and their committed text was nowhere in the working copy.

**Cause.** `pull` did not read the land if the newest version was its own. Otherwise it compared only the paths.

**Fix.** `pull` always reads the land, in the new module `working_copy/landed.rs`. A change whose path the land left out stays in a commit. Where the land has other content, `pull` merges our change into the landed file. If that alters the file or conflicts, it copies our version to `.trunkline/displaced` and says so.

**Test.** `a_pull_keeps_a_copy_of_a_file_that_landed_with_other_content` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed without the fix.

**Attempt to break it.** An independent review landed other versions of drafts with renames and with swaps of a file and a folder, and `pull` lost nothing. But `release` deleted the copies; see [that bug](wc-release-deletes-a-file-that-a-land-replaced.md).

**Cost.** `pull` reads the file list of each landed commit, and merges each file that landed with other content.
