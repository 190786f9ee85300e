# Moving a replica made no audit event

Tier 2.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `cluster replace-replica --host`, another machine had a vote, and the audit stream did not show it.

**Cause.** The command sends no request. The new machine asks the leader to admit it.

**Fix.** The leader logs `replica_addition_requested` before it admits a member at a new address. That covers a move that was decided without a leader, and a replaced machine that returns. Release 0.2.0 can read this kind of event.

**Cost.** The event names no person, because no token is involved. An admission that fails and is repeated can make a second event.

**Test.** `a_move_is_in_the_audit_stream` in `crates/cli/tests/e2e/new_machines.rs`.
