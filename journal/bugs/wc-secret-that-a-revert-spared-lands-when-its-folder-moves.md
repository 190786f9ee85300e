# A secret that a revert has spared lands when its folder moves

Tier 1. An independent test of working copies found it.

**How it showed.** After `mv app service`, `revert --all` and `mv service old`, the file `old/local.env` landed.

**Cause.** The file is hidden by its exact path, and no tracked file shows the second move.

**Fix.** None has been built yet. A new namesake of a hidden file that has gone missing could count as a doubtful move. Not sparing the file would [delete it](wc-revert-deletes-an-ignored-file-whose-folder-has-moved.md).

**Test.** `tools/cases/wc-secret-that-a-revert-spared-lands-when-its-folder-moves.py` still shows the bug.
