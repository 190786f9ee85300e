# The Rebase button and three commands led users to a version that they had not read

Tier 1. It has no case.

**How it showed.** A user pressed Rebase on the page of `d1` after somebody had saved `d2`, and was taken to a rebase of `d2` without a word. `review d1 --approve`, `draft show d1` and `check d1` ended with "`trunkline submit d2` lands it". And `draft rebase` did not name a stranger's save of a parent if the stranger's own rebase came a moment before the user's.

**Cause.** Only the command `draft rebase` compared the newest version with the one that the user had named. The hint always named the newest version. And that command took whoever had made the new version for its user.

**Fix.** The button makes the same comparisons as the command. It is refused after a later save, and it names somebody else's save of a parent in place of opening the result. A hint that concerns a newer version says so, and advises to read it. The command learns its user from the token.

**Test.** `the_rebase_button_does_not_pass_off_later_saves_as_its_result` in `crates/cli/tests/e2e/web/review.rs`. `a_command_about_an_older_version_does_not_advise_to_submit_the_newest_unread` and `a_rebase_names_a_strangers_save_beneath_it_even_if_the_stranger_has_rebased_first` in `crates/cli/tests/e2e/review/names.rs`. All three failed with the binary from before the fix. The last one tries a race 30 times, so it may miss the bug, but timing cannot make it fail.

**Attempt to break it.** An independent review ran the commands on a stack of three whose lowest draft a stranger had replaced. The refusals and warnings held, but [the new hint left out the drafts beneath](draft-advice-to-read-a-version-leaves-out-its-stack.md). It only read the button's code.

**Cost.** The button reads the draft and those beneath it. The HTTP API's rebase [got a version later](draft-http-rebase-takes-no-version.md).
