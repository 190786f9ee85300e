# A scripted commit was refused if a sibling added the same line

Tier 3.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** Two reviewed commits with one date added the same line at two places. After the first had landed, the second was refused.

**Cause.** The search for amends compared lines, but not their places.

**Fix.** [The land of another commit of the same stack is no amend](../465-an-amend-that-lands-outside-its-draft.md).

**Cost.** A push reads the versions beneath its commits' drafts. Such commits are still refused if they are on separate branches.

**Test.** `the_land_of_a_commit_from_the_same_second_and_stack_is_no_amend`
