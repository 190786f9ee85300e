# The push of a scripted stack's rest was very slow

Tier 3.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** Of 100 reviewed commits with one date and one file, 50 had landed. The push of the others took 17 s.

**Cause.** The search for amends compared each commit with each land.

**Fix.** [The land of another commit of the same stack is no amend](../465-an-amend-that-lands-outside-its-draft.md). It is recognized without reading a file.

**Cost.** Commits that also have one subject are still compared with each land.

**Test.** `the_land_of_a_commit_from_the_same_second_and_stack_is_no_amend` covers the rule, but not the time. With a debug build, the two pushes took 0.8 s and 1.8 s.
