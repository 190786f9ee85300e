# A repair cannot tell an old copy of the store while no replica answers (open)

A reading of the code found it. The cluster is stopped, and an older copy lies where its blob store was. `restore --store admin/cluster.toml` repairs that copy and exits 0.

Only the replicas know the newest seal. Without them, an old copy equals the current store of a cluster that was lost earlier. The same command is also the restore after such a loss, so it cannot refuse.
Nothing is lost, because the replicas refuse the copy when they start.

The command now says that no replica has answered, and its JSON has `store_unchecked`. `a_restore_by_an_old_description_starts_no_cluster_that_undoes_a_purge` checks that.
The case of this name in `tools/cases` shows what is left.
