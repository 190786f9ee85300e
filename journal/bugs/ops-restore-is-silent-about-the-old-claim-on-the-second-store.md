# A restore was silent about the old claim on the second store

Tier 3. An independent test of the operator's tools found it.

**How it showed.** A backup was restored into a new first store, and the second store was reused. `restore` printed no `forget-trunk` command, the log said nothing, and the second store never deleted expired drafts.

**Cause.** `restore` listed the claims on the first store only. A collection of garbage counted as done if either store had allowed it.

**Fix.** `restore` lists the claims on both stores. A collection still runs on each store, but fails if either does, so the leader logs the cause and tries again.

**Cost.** While one store refuses, the leader repeats the collection every 10 s, and its counter leaves out the weeks that only the other store has deleted.

**Tests.** `a_restore_names_the_claim_on_a_reused_second_store` and `a_collection_fails_if_one_of_two_stores_has_another_claim`.
