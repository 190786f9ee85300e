# A rebase of a named version rebased somebody's later save

Tier 1. It has no case.

**How it showed.** A user ran `draft rebase d1`, as the hint of a refused submit advises. Somebody had saved other files as `d2`. The command rebased those, and said that `trunkline submit d3` lands the draft. With `--override` they landed unread. A later save of a parent came in without a word.

**Cause.** The command used the version only to find the draft. A submit trusts any version that the user names.

**Fix.** The command fails as `stale` if the draft has been saved since the named version. It checks again after the rebase, which covers a save that races it. Merging a later save of a parent is what a rebase is for, so there the command names that save and its author, unless the user made it. A rebase that names no version also says if somebody else has replaced the draft's first version.

**Test.** `a_rebase_of_a_named_version_does_not_pass_off_later_saves_as_its_result` and `a_rebase_by_id_names_a_strangers_save_that_its_result_holds` in `crates/cli/tests/e2e/review/names.rs`. Both failed without the fix.

**Attempt to break it.** An independent review ran the refusal, which held. It raced the command with a stranger's rebase, and the warning was missing in 3 of 15 rounds. The web view's button had no check at all. [Both are fixed](draft-users-are-led-to-submit-an-unread-version.md).

**Cost.** The command reads the drafts beneath the rebased one.
