# `pull` lost an amendment that undid part of a saved change

Tier 1. Cases: none.

**How it showed.** The author saved a draft, undid a mistake with `commit --amend`, and pulled over another change to the same file. Somebody else's version of the draft then landed. The next `pull` emptied the stack and left the mistake in the file.

**Cause.** The saved file no longer fitted the base, so `pull` subtracted nothing. An undoing is no change against the base, so nothing of it was left to replay.

**Fix.** `pull` merges the trunk's changes into the saved file, and subtracts the result. The undoing thus stays as a commit. If that merge conflicts, the file that the author went back to is copied to `.trunkline/displaced`.

**Test.** `a_change_that_was_undone_after_the_save_stays_undone_when_another_version_lands` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed without the fix.

**Attempt to break it.** An independent review read `saved_on_the_base`. It also landed the lower of two drafts of one file, undid and repeated that land, and submitted the upper draft. The pull left no false undoing.

**Cost.** `pull` makes one more request for such a commit.
