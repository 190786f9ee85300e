# `verify` took "could not tell" for damage, or for health

Found by independent tests of the replicas, of the operator's tools and of a mixed load. Cases: `mix-verify-calls-a-restarting-replica-damage`, `ops-verify-reports-damage-while-a-bucket-asks-to-slow-down`, `ops-verify-skips-a-replica-that-is-down`, `log-verify-passes-without-reading-the-store-that-is-down`, `ops-verify-passes-a-copy-that-one-store-has-lost`, `ops-verify-reads-one-of-a-drafts-two-copies`.

**How it showed.** A restarting replica or a throttled bucket gave "there is damage". A replica that was gone, a second store that was down or empty, and a damaged copy of a draft's content gave "nothing is damaged".

**Cause.** The report had one list, which took every error. The command left out each URL that did not answer. A replica was content with one good copy of two, and read a draft's content as for any client.

**Fix.** The report has the lists `damage` and `unchecked`, and the second alone gives exit code 75. A silent URL counts as a replica unless another node has named all replicas. A replica returns an object to a verifier only once every store has an intact copy, also in staging, and copies it where it is missing.

**Cost.** A script that looked for exit code 1 to learn of a silent replica must look for any code but 0.

**Test.** `verify_names_a_replica_that_is_down_as_unchecked` and `a_blob_store_that_is_away_is_neither_a_loss_nor_damage` in `crates/cli/tests/e2e/backup_faults.rs`, and `verify_passes_only_once_both_stores_hold_each_content_of_lands_and_drafts` in `folder_store.rs`.
