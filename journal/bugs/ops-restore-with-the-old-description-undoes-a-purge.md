# A restore by a lost cluster's own description undid its purge

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `--store` named the lost cluster's `cluster.toml`, and the restored cluster served a secret that the lost one had purged.
- **Cause:** Such a restore counted as a repair, which ignored the purges of every cluster of the store. It still wrote a history that could be started.
- **Fix:** It keeps the purges of the cluster that the file describes. If it must ignore those of another cluster, it repairs the store and leaves no history.
- **Cost:** None.
- **Test:** `a_restore_by_an_old_description_starts_no_cluster_that_undoes_a_purge`.
