# `resolve` left the path of a deleted file exempt from the ignore rules

Tier 1. It has no case.

**How it showed.** A pull or a backout met a conflict in `.env`, which the trunk had deleted and ignored. The user deleted the file and ran `resolve`, and later made a `.env` with a secret. `land -m` landed it.

**Cause.** [The earlier fix](wc-removed-conflict-leaves-its-path-tracked.md) covered `revert` and the commands that close conflicts. `resolve` only marks a conflict as resolved.

**Fix.** `resolve` stops tracking those of its files that are gone.

**Test.** `a_conflicted_file_that_is_resolved_as_deleted_obeys_the_rules_again` in `crates/client/working-copy/tests/working_copy/resolutions.rs`. It failed before the fix was written.

**Attempt to break it.** A second reader ran variants in a checkout and in a mount, with the edit committed or not, and with `pull --continue` or `pull --abort` after `resolve`. They held, and a file that the trunk still tracks could be written again and landed. If the user resolves the conflict by keeping the file, and later deletes it and writes it anew, it stays tracked. That is as after `track`, since it looks like an edit.

**Cost.** None.
