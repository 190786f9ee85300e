# A retry on a branch was told to use a new id

**Found by** an independent test of the replicas.

**How it showed.** A land on a branch edited an executable without stating its mode. Its retry on the new head got `change_id_reused`, and one beyond the head got `invalid`.

**Cause.** The replica took the kept modes from the retry's base, and checked that base before the log could recognize the retry.

**Fix.** The change ids are looked up first. A retry takes its modes from its first copy, by the same code as on the trunk.

**Cost.** One more lookup for each changeset of a land on a branch.

**Test.** `a_retry_on_a_branch_gets_its_number_whatever_its_base`
