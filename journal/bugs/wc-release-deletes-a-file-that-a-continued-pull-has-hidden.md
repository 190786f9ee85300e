# `release` deleted a new file that `pull --continue` had hidden

Tier 1. It has no case.

**How it showed.** A pull stopped below a commit that added an ignore rule. The user made a file that the rule would match, and `status` listed it. After `pull --continue` it was hidden without a warning, and `release` without `--force` deleted it.

**Cause.** [The earlier fix](wc-release-deletes-a-file-that-a-backout-has-hidden.md) missed this way for a rule to arrive.

**Fix.** `pull --continue` notes the new files if the waiting work changes a `.gitignore`. Files that were noted earlier stay noted until the pull has ended, because they may be set aside.

**Test.** `a_file_made_during_a_stop_is_noted_if_a_waiting_commit_hides_it` in `crates/client/working-copy/tests/working_copy/resolutions.rs`. It failed before the fix was written.

**Attempt to break it.** A second reader ran variants in a checkout and in a mount. The rule arrived through `land`, `pull`, `pull --abort`, a second stop and an edit that was set aside. The file was noted each time, and at 90c934e never. A file that was ignored before the pull neither landed nor held up `release`.

**Cost.** `pull --continue` scans the working copy once more if the waiting work changes a `.gitignore`.
