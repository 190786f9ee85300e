# A backup mixed several moments of its cluster

Found by an independent review of the design. Cases: `ops-restored-result-lets-an-untested-tree-land`, `ops-restored-audit-stream-names-what-the-backup-lacks`.
An independent test of the operator's tools found `ops-overlapping-backups-drop-a-land-on-a-branch`, which has the same cause: neither of two indexes held the other.

**How it showed.** A backup ended at land 7, and held a result at `8+d1`. After the restore another change became land 8, and the queue landed a tree that nobody had tested. Another restored cluster had 7 tags, and its audit stream recorded 59.

**Cause.** A run read the end of each feed by itself. A list of kinds of events mended the differences, and that list lacked results and the audit stream.

**Fix.** [A run copies every feed up to one position of the log](../275-a-backup-is-one-position-of-the-log.md), and saves its index only there.

**Cost.** An interrupted run adds nothing that can be restored. The next run reads the copied contents, but does not copy them again.

**Test.** `the_lands_results_tags_and_audit_events_of_a_busy_cluster_end_at_one_moment` in `crates/cli/tests/e2e/backup_moments.rs`.
