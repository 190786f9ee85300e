# A topic landed what a reworded amend had taken out

Tier 1.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** An amend without a change id took a file out and changed the subject. It started a second draft, which landed. After a pull, a topic on the first commit landed that file.

**Cause.** Only the hash of the author, the date and the subject led from a commit to a draft.

**Fix.** [The lands since a draft's base are searched for its amend](../465-an-amend-that-lands-outside-its-draft.md).

**Cost.** If a reviewed commit is split, and the parts land in separate pushes, the part that keeps the commit's date and subject must be reviewed again or committed afresh.

**Test.** `a_topic_does_not_land_what_an_amend_took_out_that_has_landed_outside_its_draft`
