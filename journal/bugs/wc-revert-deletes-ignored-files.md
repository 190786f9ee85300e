# `revert` deleted ignored files when it also restored their `.gitignore`

Tier 1. Cases: `wc-revert-deletes-ignored-files`.

**How it showed.** The user overwrote `.gitignore` by mistake and ran `revert --all`. It deleted `.env` and `data/results` for good.

**Cause.** `revert` scanned once, under the damaged rules, and deleted every file that looked new.

**Fix.** `revert` first restores the selected `.gitignore` files, and then deletes the added ones. After each of these steps it leaves out the new files that the rules now hide. It never deletes a file that the first scan did not list, and a file that only a reverted rule was hiding stays hidden.

**Test.** `a_revert_spares_the_files_that_the_old_or_the_restored_rules_hide` in `crates/cli/tests/e2e/working_copy/ignoring.rs`. It failed without the fix.

**Attempt to break it.** An independent review killed a `revert` of three steps at every point, and no ignored file was lost; `a_revert_of_rules_that_is_killed_anywhere_spares_the_ignored_files` repeats that. `revert` did delete an ignored file that a pull had moved aside; see [that bug](wc-ignored-files-count-after-a-move-an-abort-or-a-kill.md).

**Cost.** A `revert` of a `.gitignore` scans that file's folder again.
