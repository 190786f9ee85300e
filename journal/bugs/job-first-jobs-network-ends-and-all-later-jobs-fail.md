# Later jobs suffered for the sandbox of the job that started the node cache

Cases: `job-first-jobs-network-ends-and-all-later-jobs-fail`, `job-without-the-right-to-mount-takes-overlays-from-later-jobs`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** Once the first job's network had ended, all checkouts failed. After a first job without the right to mount, no overlay could be made or released.

**Cause.** One successful call marked the network as good for ever. The right to mount was not among the resources that are compared.

**Fix.** The node cache makes way for a command from another network if its last call could not reach the cluster. It also makes way for a checkout or a release that may mount.

**Cost.** While the cluster is down, jobs in different network namespaces restart the node cache, which loses its uncompressed files.

**Test.** `a_daemon_whose_network_has_ended_makes_way_for_the_very_next_job` and `a_daemon_that_may_not_mount_makes_way_for_a_release_and_for_a_checkout` in `crates/cli/tests/e2e/next_job.rs`.
