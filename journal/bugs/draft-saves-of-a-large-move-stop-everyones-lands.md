# Saving a large move took quadratic time

Tier 2. Cases: `draft-saves-of-a-large-move-stop-everyones-lands`, `draft-save-of-a-large-move-never-ends`.

**How it showed.** Saving a move of 25,000 files had no answer after 70 s. A few such saves stopped another token's lands.

**Cause.** For each added file, the save asked whether the folders above it still existed. For a folder with only deletions beneath it, each answer listed all of its files.

**Fix.** The save asks only whether each distinct folder is a file, which lists nothing. It asks about a folder's existence only for the added paths themselves.

**Test.** `a_move_of_a_large_folder_is_saved` in `crates/cli/tests/e2e/review/drafts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
