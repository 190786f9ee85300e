# `verify` skipped an added replica that was down

Tier 2.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A replica was added and died, and the others restarted. `verify` with their URLs exited with 0.

**Cause.** A replica's status left out each member whose port for clients it did not know.

**Fix.** The status names those members, and `verify` lists each as unchecked unless it has answered.

**Cost.** One optional field in the status.

**Test.** `verify_names_a_member_whose_port_no_replica_knows` in `crates/cli/tests/e2e/new_machines.rs`.
