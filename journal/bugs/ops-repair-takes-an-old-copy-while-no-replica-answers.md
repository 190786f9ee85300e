# A repair exited with 0 although nothing had confirmed the store

Tier 2.

**Who found it.** A reading of the code.

**How it showed.** The cluster was stopped, and an older copy lay where its blob store had been. `restore --store admin/cluster.toml` repaired that copy, printed a note, and exited with 0.

**Cause.** Only the replicas know the newest seal. The same command also restores a lost cluster, so it took their silence for that loss. One answer was enough too, although a lagging replica knows only an older seal.

**Fix.** The command exits with 1 unless a majority of the replicas confirms the folder, or the operator passes `--cluster-is-gone`. It still copies the contents first, because a restored cluster may need them in order to start.

**Cost.** A script that restores a lost cluster from that cluster's own `cluster.toml` needs the option. The guide's restore uses a new file, and does not.

**Test.** `a_restore_by_an_old_description_starts_no_cluster_that_undoes_a_purge` in `crates/cli/tests/e2e/backup_faults.rs`.
