# A new cluster could run under the rules of feature level 2 for its first second

Tier 2. Cases: `draft-stranger-freezes-a-draft-for-good`, `draft-owner-who-saved-a-version-cannot-block`.

**How it showed.** On a release build, the two cases sometimes showed their bugs although those were fixed. They had filled their drafts within the cluster's first second.

**Cause.** The first token raised the cluster only to level 2, which the list of tokens needs. Drafts were then accepted without the limits of level 3, until the leader's next survey.

**Fix.** That raise goes to the highest level that every replica supports.

**Test.** `the_first_token_of_a_new_cluster_raises_it_to_the_newest_feature_level` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix. On a slow machine it can also pass without it, because the survey comes first.

**Attempt to break it.** An independent review read the raise, which uses the same survey of all members as the leader does, and found no fault. It saw a new cluster at level 3 after its first tokens, and upgraded clusters from a0f6f1e one node at a time.

**Cost.** None.
