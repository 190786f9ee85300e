# A new branch stopped every pull of a shallow clone

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** A clone ended after the newest imported merge. Once a branch was cut between the two, each pull was refused for lacking that merge.

**Cause.** The refusal is meant for a repository whose `main` is older than the merge, but it applied whenever any ref needed the merge.

**Fix.** It no longer applies if the client's `main` ends after the merge.

**Cost.** None. The first pull can still fail, as for any new ref that ends at a merge.

**Test.** `a_clone_that_ends_after_the_newest_merge_accepts_a_ref_that_ends_at_it`
