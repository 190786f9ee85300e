# Any token could land its own files under another person's name

Tier 1. Cases: `draft-any-token-lands-under-anothers-name`.

**How it showed.** Mallory saved her own script under the id of Ada's abandoned draft, and submitted it. `log` and `blame` named only Ada.

**Cause.** A submit recorded the draft's creator as the author.

**Fix.** The author is whoever saved the version that lands, or the version of which it is a rebase.

**Test.** `the_author_of_a_land_is_whoever_saved_the_version_that_lands` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found no way to save files under another name. A rebase over an amended parent does not change the recorded author.

**Cost.** A colleague who saves a small correction becomes the author of the land.
