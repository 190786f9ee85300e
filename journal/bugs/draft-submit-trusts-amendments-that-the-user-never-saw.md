# A submit trusted amendments of a parent that the user had never seen

Tier 1. It has no case.

**How it showed.** An independent review found two ways. A user took somebody's stack into a working copy. Its author then edited the top draft through its parent, and `submit` with no name landed the edited files. And an author moved a parent onto a stranger's draft. The stranger edited the top draft through that draft, and `submit ID` landed the result under the author's name.

**Cause.** A submit with no name trusted every amendment by the draft's author, although the working copy need not be that author's. Both kinds of submit looked only at the parents on which the top draft had been saved.

**Fix.** A submit with no name starts from the version that the working copy holds, and trusts no later save of a parent. A submit or an approval by id also follows the parents of each amendment that it trusts.

**Test.** `submit_without_a_name_does_not_land_a_taken_draft_that_its_author_has_edited_since` and `a_drafts_id_does_not_stand_for_a_version_that_was_edited_through_a_parent_that_joined_later` in `crates/cli/tests/e2e/review/names.rs`. Both failed with the binary from before the fix.

**Attempt to break it.** An independent review read the walk for parents that have landed, left the stack or were amended before the save, and found no gap. It ran the other way to a version that the user has not seen, and [`draft rebase` offered one](draft-rebase-of-a-named-version-rebases-a-later-save.md).

**Cost.** A user who has amended a parent on another machine must name the version, or take it.
