# A topic landed what a directly pushed amend had taken out

Tier 1.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** A commit was pushed for review. Its amend lacked a file, and was pushed straight to `main`. After a pull, a topic on the first commit landed that file.

**Cause.** The gateway looked only at drafts that had landed, and this draft stayed open.

**Fix.** [The lands since a draft's base are searched for its amend](../465-an-amend-that-lands-outside-its-draft.md).

**Cost.** A push that lands a commit of an unlanded draft reads the summaries of the lands since that draft's base.

**Test.** `a_topic_does_not_land_what_an_amend_took_out_that_has_landed_outside_its_draft`
