# `git pull --rebase` dropped lost commits if the clone's URL did not come from `git-url`

Tier 1. Cases: `git-pull-with-another-user-name-drops-commits`.

**How it showed.** A clone had the user name `git`. A restore lost its pushed commit, and `git pull --rebase` with a new token exited 0 and dropped that commit.

**Cause.** The gateway refused only a user name that stood for an earlier history. It accepted every other login, because such a clone sends the same requests as a new one.

**Fix.** Once a cluster was restored or has accepted a loss, a fetch must name the present history in its URL's path, as in `/history/NAME/trunk.git`. The name is not taken from the user name, because a credential helper gives a new clone's user name to an old clone. `git-url` prints such a URL, and the refusal gives the path and says how to keep the commits. So does the refusal of a token from before the restore. The replicas now remember a restore for good. A cluster that was restored and started before the upgrade has no such mark, and its clones go on as before.

**Test.** `a_clone_from_before_a_restore_is_refused_with_any_login` and `a_clone_from_before_a_loss_of_data_is_refused_and_keeps_its_commits` in `crates/cli/tests/e2e/git_gateway/node.rs`. Both failed without the fix. The case held with it.

**Attempt to break it.** An independent review cloned, pulled and pushed the trunk and folders such as `history` on a new, a restored and an upgraded cluster, and nothing honest was refused. On a cluster that had accepted a loss under a0f6f1e, the old clone was refused after the upgrade, and the advice kept its commit. In the middle of that upgrade, an upgraded gateway refuses nothing while its regional cache is still old, and an old gateway [did not know the URL](git-url-fails-on-an-older-gateway-after-a-loss.md) that `git-url` printed, which is fixed.

**Cost.** Every fetch takes one more confirmed read. After a restore or a loss, every clone needs a new URL, and the plain `/trunk.git` serves only pushes. If a cluster accepted a loss before the upgrade, its clones need a new URL after the upgrade. The state and the answer with the events of drafts each have a new optional field.
