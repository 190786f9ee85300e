# The backport of a land with a draft's mark was refused

Tier 3.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** A fetched draft was pushed to the trunk. Its cherry-pick was refused beneath another commit on a release branch.

**Cause.** Only a land of the draft itself counted.

**Fix.** A push that lands a marked commit on the trunk records the version and the hash of the files. A backport passes if those are the version's files or its own.

**Cost.** A backup lacks this record. Without it, the commit must be pushed alone.

**Test.** `a_fetched_draft_that_a_push_has_landed_is_backported_beneath_another_commit`
