# Restarted replicas confirmed an old copy of the store

Tier 2.

**Who found it.** An independent test of repairs and the log.

**How it showed.** All replicas crashed just after a seal, and two started on an older copy of the folder. The repair exited with 0.

**Cause.** A replica answered from its applied state, which lags its log after a crash.

**Fix.** Only a replica that has just caught up with a leader confirms a folder. For a folder that was made anew, the answers of a majority are enough.

**Cost.** Without a leader, the repair copies the contents and exits with 1.

**Test.** `replicas_without_a_leader_confirm_only_a_new_folder` in `crates/admin/cluster/src/used_store.rs`.
