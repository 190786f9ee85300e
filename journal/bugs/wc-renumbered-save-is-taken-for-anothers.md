# A working copy took its own renumbered version for another working copy's

Tier 3. Cases: `wc-renumbered-save-is-taken-for-anothers`.

**How it showed.** `accept-data-loss` gave a working copy's last save a new number. The next `draft save` was refused as if somebody else had saved, and needed `--force`.

**Cause.** The working copy looked for its version only under the old number, and forgot the version when that number was gone.

**Fix.** If the number is gone, and the draft's next version has the same files and message, the working copy takes that version for its own.

**Test.** `a_save_that_a_loss_has_renumbered_stays_the_working_copys_own` in `crates/client/working-copy/src/state/drafts.rs`. It failed with the call of `follow_renumbering` removed.

**Attempt to break it.** Read the change. A version is adopted only if it has the same files and message, so replacing it loses nothing. Nothing was run besides its test.

**Cost.** None.
