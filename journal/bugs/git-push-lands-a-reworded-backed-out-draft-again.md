# A push landed a backed-out draft again if its commit had a later date

Tier 1.

**Found by** a review of the code.

**How it showed.** The server merged and landed a draft, which was then reverted. The author's commit got a later date. After a pull, a push landed the reverted line.

**Cause.** Any commit that repeated the land and was not older than the land counted as its cherry-pick.

**Fix.** [A commit that a pull may have kept is no second try](../466-what-a-pull-keeps-of-a-reverted-draft.md).

**Cost.** After a merge with a nearby edit, a cherry-pick of the land must keep the land's author and date, or be committed afresh.

**Test.** `an_old_topic_does_not_land_a_rebased_and_reverted_draft_again`
