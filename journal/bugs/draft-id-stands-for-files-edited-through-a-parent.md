# A draft's id stood for files that were edited through its parent

Tier 1. It has no case.

**How it showed.** An independent review found it. A draft was saved only once. A stranger then amended its parent and rebased, which took one edit out of the draft, and landed the emptied parent. `review ID --approve` approved the changed files, and `submit ID` had the same fault.

**Cause.** The commands trusted every rebase of a trusted version. An approval looked at no parent, and a submit only at the unlanded parents of the newest version.

**Fix.** If the newest version is a rebase, the commands look at the drafts on which it was saved, landed or not. They ask for the version if one of those was saved again before the rebase. A plain submit accepts such saves by the draft's own author.

**Test.** `a_drafts_id_does_not_stand_for_a_version_that_was_edited_through_its_parent` in `crates/cli/tests/e2e/review/names.rs`. It failed without the fix.

**Attempt to break it.** An independent review made the same attack on a submit with no name, and [that landed the changed files](draft-submit-without-a-name-lands-files-edited-through-a-parent.md). It also found that [a rebase could add lines without any parent](draft-rebase-adds-lines-that-the-author-never-wrote.md).

**Cost.** Naming a rebased draft by its id reads the drafts beneath it.
