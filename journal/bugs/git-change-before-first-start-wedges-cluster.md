# A change before the first start deleted the restored history

Tier 3. Cases: `git-change-before-first-start-wedges-cluster`.

**How it showed.** After `restore` and `init`, an operator ran `add-git-gateway`. The first bootstrap then said that the replica had been bootstrapped already.

**Cause.** Every change removed the bootstrap files, although adding a cache or a gateway never checked that the cluster runs.

**Fix.** A change removes those files only once a replica has confirmed the head.

**Test.** `a_change_before_the_first_start_keeps_the_restored_history` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** A change of caches or gateways first probes the replicas, for up to a second.
