# A cluster without caches knew of no Git gateway

Tier 3. Cases: `git-show-denies-an-id-without-caches`.

**How it showed.** A gateway served a commit, but `git-url` knew of no gateway, and `show` said that no Git id starts with that commit's id.

**Cause.** Only regional caches were told the gateways' URLs.

**Fix.** Replicas are told them too. In a cluster without caches, adding or removing a gateway restarts the replicas one at a time.

**Test.** `a_cluster_without_caches_knows_its_git_gateways` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** A replica's configuration has the new setting `git_gateways`. An existing cluster gets it from `init`.
