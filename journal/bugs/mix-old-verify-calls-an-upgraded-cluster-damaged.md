# `verify` of 0.2.0 called an upgraded cluster damaged

**Tier** 2. **Found by** an independent test of the operator's tools. No release had the fault.

**How it showed.** A sound cluster with one draft was upgraded. `verify` of 0.2.0 exited with 1, and listed the refusal of old backups as damage.

**Cause.** To stop [a stalled backup by 0.2.0](mix-stalled-old-backup-changes-a-version-over-a-number.md), nodes refused the call `draft-events` to that release. We believed that only its backups and caches make the call, but `verify` does too.

**Fix.** The refusal is removed. After its first call, a backup reads drafts exactly as `verify` does, and we found no rule that tells them apart.

**Cost.** The bug of the stalled backup is open again. It needs a job that stalls within its first five requests until the whole cluster is upgraded.

**Test.** `an_old_verify_finds_an_upgraded_cluster_sound`.
