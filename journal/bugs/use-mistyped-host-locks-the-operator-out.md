# A host with a port locked the operator out

Tier 3. Cases: `use-mistyped-host-locks-the-operator-out`.

**How it showed.** `add-replica --host 127.0.0.1:7400` exited 0. After that, `cluster status` and `remove-replica` failed, and a restarted cache exited.

**Cause.** Nothing checked the form of a host.

**Fix.** A description is refused unless each host is an IP address or a plain host name.

**Test.** `a_host_with_a_port_is_refused` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** None.
