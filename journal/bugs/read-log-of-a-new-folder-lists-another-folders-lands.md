# The log of a new folder listed another folder's lands

Tier 2. Cases: `read-log-of-a-new-folder-lists-another-folders-lands`.

**How it showed.** One file was moved from `src` into a new folder `lib`. The log of `lib` then listed lands that had touched only other files of `src`.

**Cause.** A folder counted as renamed if it was new and most of its files came from one folder, even if that folder stayed.

**Fix.** The source folder must also be gone after the land. Each file's own log still follows the move.

**Test.** `the_log_of_a_new_folder_follows_another_folder_only_if_that_is_gone` in `crates/cli/tests/e2e/http_history.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
