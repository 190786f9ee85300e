# An old topic landed a rebased and reverted draft again

Tier 1.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** A draft was rebased over a nearby edit, landed and reverted. A pull kept the first commit beneath a topic, and the push landed the reverted line.

**Cause.** The gateway assumed that a pull drops a commit which has landed as it was pushed. But the first commit has the same author, date and subject, and Git keeps it because the lines around its edit differ.

**Fix.** [A commit that a pull may have kept is no second try](../466-what-a-pull-keeps-of-a-reverted-draft.md).

**Cost.** After such a rebase, a second try must cherry-pick the draft's land, or be committed afresh.

**Test.** `an_old_topic_does_not_land_a_rebased_and_reverted_draft_again`
