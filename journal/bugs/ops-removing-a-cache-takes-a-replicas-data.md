# Removing a cache took away a replica's data folder

Tier 1. Cases: `ops-removing-a-cache-takes-a-replicas-data`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A replica and a cache were given the same `--data-dir`. `drain-cache` renamed the folder, and the replica exited.

**Cause.** The description's check compared ports, but no folders.

**Fix.** `init` and each change refuse a data folder or a store that is, or holds, another's folder on the same machine. Symbolic links and other names of loopback count. An overlap from 0.2.0 still opens, and a removal then leaves the shared folder where it is. Two siblings are fixed too. A local `replace-replica --host` set the data aside before it refused the remote host. `down` made a cluster from `init` pass for one from `up`.

**Cost.** Nodes of one machine can no longer be given one folder.

**Test.** `no_node_gets_a_folder_that_holds_or_lies_in_another`, and the last two tests in `crates/cli/tests/e2e/folder_checks.rs`.
