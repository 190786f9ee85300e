# A scripted commit was refused if a sibling wrote the same text

Tier 3.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** Two reviewed commits with one date and subject wrote the same text to two files. After the first had landed, the second was refused.

**Cause.** The search for amends took the first land for a rename of the second commit's file.

**Fix.** [The land of another commit of the same stack is no amend](../465-an-amend-that-lands-outside-its-draft.md).

**Cost.** A push reads the versions beneath its commits' drafts.

**Test.** `the_land_of_a_commit_from_the_same_second_and_stack_is_no_amend`
