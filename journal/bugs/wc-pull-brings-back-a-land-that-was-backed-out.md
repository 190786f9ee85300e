# `pull` made a commit of a colleague's backed-out line

Tier 1. Cases: `wc-pull-brings-back-a-land-that-was-backed-out`.

**How it showed.** A saved commit was amended, and pulled over a colleague's land. That land was backed out, and the draft landed. The next `pull` left a commit that held the colleague's line, and the next `land` put the line back.

**Cause.** `pull` subtracted the saved copy from the commit. After an amendment the saved copy stays on its old base, so all that later pulls had merged into the commit looked like the author's unsaved work.

**Fix.** The state records the base of the saved copy. A saved file is subtracted only if the trunk has not changed its path since that base. Otherwise `pull` moves the land's own change to the base with a three-way merge, and subtracts the result. If that conflicts, or the land is somebody else's version, nothing is subtracted: the commit's change meets the trunk in an ordinary merge, and our version is copied to `.trunkline/displaced`. This needs no second stack to be replayed at each pull.

**Test.** `what_earlier_pulls_merged_into_an_amended_commit_is_not_taken_for_its_own_work` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed without the fix.

**Attempt to break it.** An independent review undid lines, renames and swaps of a file with a folder after the save, and then landed the author's version or another. An undoing was lost if a pull had changed the same file; see [that bug](wc-pull-loses-an-undoing-when-another-version-lands.md).

**Cost.** `pull` makes up to two more requests for each landed commit. It can now report a conflict where it used to guess.
