# Ignored files counted as new after a move aside, an abort or a killed pull

Tier 1. Cases: none.

**How it showed.** A pull moved an ignored file out of the trunk's way, to `key~local` or `old~local/.env`. `revert --all` then deleted it, and after `resolve` it landed. A file that had lost its rule also counted as new after `pull --abort`, if the pull had brought a file of the same name. So did an ignored file that was made between a killed pull and the command that finished it.

**Cause.** The working copy notes ignored files by their paths, once, before it changes any rules. A move gave them other paths, an abort did not restore the list, and a resumed plan did not look again.

**Fix.** A move aside notes the ignored files under their new names, in the same write of the state as its conflict. A pull saves the list for its abort. A command that resumes a plan notes the files beneath the rules that have yet to change.

**Test.** `an_ignored_file_that_a_pull_moves_aside_stays_hidden`, `a_file_that_has_lost_its_rule_is_hidden_again_after_an_aborted_pull` and `a_file_that_was_ignored_when_a_killed_pull_resumed_stays_hidden` in `crates/cli/tests/e2e/working_copy/ignoring.rs`. They failed without the fix.

**Attempt to break it.** An independent review killed a pull that removes a subfolder's rule at 16 points, in each kind of working copy. It then made an ignored file and a new file, and killed the resuming command too. The ignored files stayed hidden, and the new files counted.

**Cost.** Resuming a plan that changes a `.gitignore` scans that file's folder. The record of an unfinished pull has a new optional field.
