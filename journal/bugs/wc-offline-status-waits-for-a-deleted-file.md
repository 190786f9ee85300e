# Without the cluster, `status` waited for a file that it did not need

Tier 3. Cases: `wc-offline-status-waits-for-a-deleted-file`.

**How it showed.** One file was added, and another that was not cached was deleted. With the cluster silent, `status` printed nothing until its request had timed out.

**Cause.** `status` fetches deleted files to recognise a file that was renamed and edited, and waited for them as long as for any other read.

**Fix.** `status` waits 5 s for those files. It then warns, and shows only the renames of unchanged files. The list of changed paths never depended on them.

**Test.** `status_answers_without_the_cluster_although_a_deleted_file_is_not_cached` in `crates/cli/tests/e2e/working_copy/mount.rs`. It failed with the binary of 978f3a5, which gave no warning. The test does not measure the wait, but the case did.

**Attempt to break it.** Ran both commands with every node stopped. `status` took 5 s and `commit` took 9 s, and both gave the right answer. The waits are still open, as `wc-offline-commands-wait-for-a-deleted-file`.

**Cost.** Over a very slow link, `status` can show a deletion and an addition where `commit` records a rename.
