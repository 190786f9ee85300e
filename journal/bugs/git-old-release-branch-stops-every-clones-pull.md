# An old release branch stopped every clone's pull

**Found by** an independent test of the Git connectors.

**How it showed.** After an import with merges, a branch was cut before the newest merge. Each `git pull` in an existing clone then failed.

**Cause.** The branch's history ends at a merge that the clone lacks. In version 0 of its protocol, Git fails the whole fetch for that.

**Fix.** Such a clone [gets version 2, and accepts the new end](../307-unasked-boundaries.md).

**Cost.** A fetch can fail once if the gateway has chosen the wrong version for it.

**Test.** `a_clone_goes_on_pulling_when_a_new_ref_ends_at_an_older_merge`
