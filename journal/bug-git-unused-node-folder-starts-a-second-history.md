# A second deployment of the folder that `init` wrote accepted the first one's tokens (open)

Tier 2. Cases: `git-unused-node-folder-starts-a-second-history`.

**How it showed.** The folder was deployed, and a token was created and revoked. All disks and the blob store were then emptied, and the folder was deployed again. The new cluster accepted the revoked token.

**Cause.** The second deployment starts from the same bytes as the first, and nothing that the first one wrote is left. It therefore has the same trunk id and signing key, and no revocations.

**Fix.** None is possible for the tokens that `init` wrote. The first deployment must accept them, and the second cannot be told from the first.

For the tokens that the cluster creates later, a fix is possible and has not been tried. The first leader would add a random id to the log. Each new token would carry that id, and a node would refuse a token with another. The id must reach the caches with the revocations before the first token does, and must outlive an accepted loss of data.

**Test.** The case.

**Attempt to break it.** None yet.

**Cost.** None.
