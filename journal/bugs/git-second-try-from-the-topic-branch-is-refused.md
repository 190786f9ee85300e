# A second try from a topic branch was refused

Tier 3.

**Found by** an independent test of the Git gateway.

**How it showed.** After a revert of an amended draft, a cherry-pick of the author's commit was refused if the trunk had changed one of its files.

**Cause.** The gateway compared whole files with those of the land.

**Fix.** [A commit of an amended draft may only repeat its land](../427-a-drafts-commit-may-only-repeat-its-land.md). The gateway compares the lines that each adds and removes.

**Cost.** Such a push reads up to four versions of each file that differs.

**Test.** `a_reverted_draft_is_tried_again_after_a_land_has_changed_its_file`
