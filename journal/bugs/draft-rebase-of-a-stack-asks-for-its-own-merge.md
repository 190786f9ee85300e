# The rebase of a stack asked for a content that it had just merged

Tier 3, and never released. The simulation found it, and reported it as a lost content.

**How it showed.** `draft rebase` of a stack failed with "there is no object …; send that content again".

**Cause.** The check for mixed-up files read the merged file of the lower draft from the cluster, where it is stored only after the whole stack has merged. Nothing was lost.

**A wrong guess.** We first blamed a version that expired during the rebase, and added a retry. That only shifted the failure to other seeds, and was removed. A trace showed that no week had expired.

**Fix.** The check also looks among the contents that the merge has made.

**Test.** `the_promises_about_drafts_hold_on_forty_seeds` in `tools/simulation`, which failed before the fix.
