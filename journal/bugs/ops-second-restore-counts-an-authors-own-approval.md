# A second restore counted an author's own approval

**Tier** 1. **Found by** an independent test of the operator's tools.

**How it showed.** The name `king` was bound to Ada, and then to a colleague. After an administrator's backup, Ada got it back and approved her own draft, and a read token backed up. The restored cluster refused that approval. After a full backup of that cluster and a second restore, the draft landed.

**Cause.** The second backup had the whole audit stream of the restored cluster, which shows Ada's binding only as a corrected mistake. So the second restore dropped what the first had learned from [the summary of names](../389-a-backup-keeps-a-summary-of-names.md).

**Fix.** The summary says which former names the cluster knows from a restore. A later restore always keeps those.

**Test.** `a_second_restore_keeps_a_holder_whom_the_audit_stream_shows_as_a_corrected_mistake`.
