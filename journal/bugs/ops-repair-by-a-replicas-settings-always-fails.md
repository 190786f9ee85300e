# A repair by a replica's `node.toml` always failed

Tier 3.

**Who found it.** An independent test of repairs and the log.

**How it showed.** On a replica's machine, `restore --store node.toml` exited with 1 and said to start the replicas, which ran.

**Cause.** The command found the replicas only through the folder from `init`.

**Fix.** It asks the replicas that `node.toml` names, with that replica's key.

**Cost.** None.

**Test.** `a_repair_by_a_replicas_own_settings_is_confirmed_only_while_there_is_a_leader` in `crates/cli/tests/e2e/folder_volumes.rs`.
