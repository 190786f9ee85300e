# A token from another deployment could run `accept-data-loss`

Tier 2. It has no case.

**How it showed.** A second deployment of one folder had created no token yet. It refused an admin token of the first for everything but `cluster accept-data-loss`.

**Cause.** That request runs without a quorum, and has its own check. The check refused a token only if the cluster had [a different mark](git-unused-node-folder-starts-a-second-history.md).

**Fix.** The replica or the blob store must have one of the token's marks.

**Test.** `a_second_deployment_of_one_folder_accepts_no_token_that_the_first_has_created` in `crates/cli/tests/e2e/cluster_folder.rs`, whose new step failed before the fix was written.

**Attempt to break it.** We ran the command on the survivor of three replicas with two admin tokens from `token create`. One was created before the survivor stopped and one afterwards, and each was accepted. We only read the check and the test's new step.

**Cost.** If the blob store was down whenever a token was created, the command must go to a replica that has the mark, or use the token that `init` wrote.
