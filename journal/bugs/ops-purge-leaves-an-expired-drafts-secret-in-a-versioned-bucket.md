# A purge left a draft's secret in a bucket with versioning

Tier 2. A second case was `ops-retried-purge-leaves-a-drafts-secret-in-a-versioned-bucket`.

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `purge status` said `done`, but an old version of `staging/WEEK/ID` held the secret. Either that week had been collected, or a failed erasure had deleted its only key.
- **Cause:** The weeks came from a plain listing, which leaves out a week that has only old versions.
- **Fix:** The deletion of versions takes its weeks from a listing of versions.
- **Cost:** Each pass makes one listing for each purged object in each week that still has versions. A lifecycle rule for old versions bounds those weeks.
- **Test:** `a_purge_finds_the_old_versions_of_a_collected_week_in_a_busy_bucket`.
