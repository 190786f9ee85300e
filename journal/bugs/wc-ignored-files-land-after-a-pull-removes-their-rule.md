# Ignored files landed after a pull had removed their rule

Tier 1. Cases: `wc-ignored-files-land-after-a-pull-removes-their-rule`.

**How it showed.** A pull moved `old/.gitignore` away, and `land -m` landed `old/.env`. In a stopped pull, `commit --amend` took `key.pem`, which only a waiting commit ignores.

**Cause.** The working copy noted the files that a pull began to hide, but not those that it revealed.

**Fix.** Before a command changes a `.gitignore`, it notes the ignored files and folders beneath it, in the same write of the state as its plan. That covers `pull`, `pull --abort`, the move after a land, `revert`, `backout` and `draft take`, and the rules outside a checkout's paths. Afterwards the files that no rule hides stay hidden, with a warning, until `track` names them. `release` refuses to delete them.

**Test.** `a_file_whose_rule_a_pull_removes_stays_hidden_until_it_is_tracked` and `a_stopped_pull_neither_reveals_nor_hides_files_by_the_rules_of_its_waiting_commits` in `crates/cli/tests/e2e/working_copy/ignoring.rs`. They failed without the fix.

**Attempt to break it.** An independent review removed rules with `pull`, `backout`, `draft take` and `revert`, and the files stayed hidden. They did not after a move aside, an abort or a kill; see [that bug](wc-ignored-files-count-after-a-move-an-abort-or-a-kill.md).

**Cost.** A command that changes a `.gitignore` scans that file's folder once more. The state lists each such file in a new optional field, and a binary at a0f6f1e refuses the working copy while that list is in use.
