# A second deployment of the folder that `init` wrote accepted the first one's tokens (open)

Tier 2. Cases: `git-unused-node-folder-starts-a-second-history`.

**How it showed.** The folder was deployed, and a token was created and revoked. All disks and the blob store were then emptied, and the folder was deployed again. The new cluster accepted the revoked token.

**Cause.** The second deployment starts from the same bytes as the first, and nothing that the first one wrote is left. It therefore has the same trunk id and signing key, and no revocations.

**Why no complete fix is possible.** Take a copy of the folder before its first start. In one history, the original runs, revokes the token from `init`, and loses every disk and its blob store. In the other history, the original never runs. The copy is then started. It reads the same bytes and gets the same requests in both histories. It must refuse the token in the first history, and must accept it in the second, where that token is the administrator's only way in. Random numbers do not help, because the token was signed before they were drawn. An expiry of the bootstrap file would only shorten the time. `init` could write no tokens, but the caches and the administrator would then need a further step of the setup, and the folders of older versions hold their tokens already.

**Fix.** Two fixes cover what does differ between the histories. [The folder itself can no longer start a cluster](git-used-cluster-folder-starts-a-second-history.md) once it has been used with the running one.

The tokens that a cluster creates are now bound to it. Before its first token, the cluster revokes a random name that no token can have, its mark. Each new token names the mark, and a node lets the token in only if it has that mark. As a revocation, the mark needs no feature level, reaches the caches, and has a copy in the blob store that outlives an accepted loss of data. A node without any mark may only lag, so it waits up to 3 s and then gives a retryable error. Tokens that an older version has created name no mark, and stay as they were.

**Test.** `a_second_deployment_of_one_folder_accepts_no_token_that_the_first_has_created` in `crates/cli/tests/e2e/cluster_folder.rs`, which failed against a binary without the fix. The case now uses the token that `init` wrote, and a copy of the folder from before the first start.

**Attempt to break it.** An independent review created the first tokens at three replicas at once, and used each at every node. It also used such tokens with nodes and commands of a0f6f1e and 978f3a5, after a restart, after a restore, and after a loss that took the mark from the log. All of that held. It found that [such a token could still accept a loss of data](another-deployments-token-accepts-a-loss.md) in a second deployment.

**Cost.** A token is about 25 characters longer. A node that is cut off from the replicas and the blob store before the cluster's first token cannot let that token in. If an accepted loss takes the mark, and the blob store was down when the tokens were created, those tokens are refused. An older node checks no mark.

**A further step in 0.2.0.** The administrator's token from `init` now serves only for the first contact. The first `cluster status`, `token create` or `token revoke` replaces it in `client.toml`
with a token that names the cluster's mark. So the token that people use, copy and leak is good in one deployment only, and the steps of the setup are unchanged.
The test above checks that too.

Drawing the trunk id and the key at the first start was considered and not built. `init` would write an enrolment secret instead, and that secret would be just as good in a second deployment as its tokens are now.
The caches would also have to enrol, and the folder would no longer hold the key that adding a node needs. What stays open is a token that was read from the folder before its first use, or from a cache's folder. The case now uses such a token.

**One more option, which is not built.** The argument above assumes that both histories read the same bytes. They would differ if `init` left a permit in the blob store, which a bootstrap requires and the first start consumes.
A copy could then not start on an emptied store. But `init` would have to reach the store, and today it runs on a machine that needs neither the store's volume nor its keys. A permit that is written only where the store
happens to be reachable would protect by chance. So the fix needs a further step in every setup, against a second deployment by somebody who already holds the signing key.

A separate command that writes the permit would not help either. Whoever deploys the copy follows the same guide, and so runs that command from the copy too. Only `init` is not repeated, so only `init` can leave the permit.
[The guide](../../docs/guides/operations.md#set-up-the-cluster), as in 0.1.0, first needs the blob store two steps after `init`, and on other machines. Every fix therefore breaks the documented setup, and the bug stays open.
The guide tells operators to replace each copy of the folder from before its first use.
