# `release` deleted a new file that a backout had hidden

Tier 1. It has no case.

**How it showed.** A land had removed an ignore rule. A user made a new file that the rule would match, and then backed that land out. `status` stopped listing the file without a warning, and `release` without `--force` deleted it. `pull --abort` hid a file in the same way, if that file was made during a pull that had removed the rule.

**Cause.** Only a move to a new base noted which new files an arriving rule might hide.

**Fix.** `backout` and `pull --abort` note them too. `status` then warns, and `release` refuses, as after a pull. `revert` still does not, because there the user asks for the rule in order to hide the files again.

**Test.** `a_new_file_that_a_restored_rule_hides_is_not_released` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`. Its first half, with the abort, failed before the fix was written. The steps of its second half lost the file in a script.

**Attempt to break it.** A review ran the backout of a negated rule, a backout with a conflict in the rules, and `draft take`. `release` refused after each. It deleted the file after `pull --continue`, which [is fixed](wc-release-deletes-a-file-that-a-continued-pull-has-hidden.md).

**Cost.** Each of the two commands scans the working copy once more if it changes a `.gitignore`.
