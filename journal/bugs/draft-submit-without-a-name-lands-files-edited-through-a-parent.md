# A submit with no name landed files that were edited through a parent

Tier 1. It has no case.

**How it showed.** An independent review found it. A stranger amended the lower commit's draft and rebased the upper one, which took an edit out of it, and then landed the emptied parent. `submit` in the author's working copy landed the changed files.

**Cause.** The command trusted every rebase of its own version, and did not ask who had saved a parent that had landed.

**Fix.** The command makes the same test as a submit by id, unless the working copy holds the very version that would land.

**Test.** `submit_without_a_name_does_not_land_a_commit_that_was_edited_through_its_parent` in `crates/cli/tests/e2e/review/names.rs`. It failed without the fix.

**Attempt to break it.** An independent review ran two variants, and [both landed files that the user had not seen](draft-submit-trusts-amendments-that-the-user-never-saw.md). It read that a stranger's save between the command's two reads of the draft is refused.

**Cost.** A submit of a rebased draft reads the drafts beneath it.
