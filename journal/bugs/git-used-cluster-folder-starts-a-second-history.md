# The administrator's folder could start a second cluster that accepted a revoked token

Tier 2. It has no case.

**How it showed.** An operator followed the guide, and later revoked the token from `init`. After all disks and the blob store were emptied, the operator copied the replica's folder out of `admin` again. It started a new cluster, which accepted the revoked token.

**Cause.** A bootstrap deletes only the copy of `node.bootstrap` on its own machine. The files in `admin` stayed until the first change of the cluster's nodes, which may never come.

**Fix.** `cluster status`, `token create` and `token revoke` delete those files once a quorum of the folder's own trunk has answered. They find the folder through `--dir` or `TRUNKLINE_CONFIG`. The guide's last step of the setup runs two of them. A new cluster has a leader only after all its first replicas have started, so no replica still needs its file. [A copy of the folder from before that moment](git-unused-node-folder-starts-a-second-history.md) can still start a cluster. So can a folder whose token was copied elsewhere, and which no command ever used.

**Test.** `a_folder_that_has_been_used_with_its_running_cluster_cannot_start_another` in `crates/cli/tests/e2e/cluster_folder.rs`. Without the fix, its second bootstrap succeeded. The test of a second deployment in the same file now makes its copies before the first start.

**Attempt to break it.** An independent review ran the three commands while only two of three replicas were deployed, in a new and in a restored cluster. It also ran them in a restored folder while the old cluster answered on the same ports. The files stayed each time, and went once all three replicas ran. A replica that was deployed again without its file rejoined. The review read that the scripts for separate machines set no `TRUNKLINE_CONFIG`, so they keep their files. Nothing broke.

**Cost.** To start again from nothing, an operator must run `init` on a new folder, as the guide already said.
