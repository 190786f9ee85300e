# A leader that could not do its work kept the lead

Tier 3. Cases: `log-leader-with-a-hanging-disk-stops-all-lands`, `log-leader-that-nobody-can-reach-keeps-the-lead`, `log-leader-without-the-stores-volume-stops-all-lands`.

**Who found it.** An independent test of the replicas.

**How it showed.** The leader's disk hung, a firewall dropped connections to it, or it alone lost the blob store. Every land then got 429 or 503 until the fault ended, although two replicas of three were well.

**Cause.** A leader stepped down only for missing pongs or a stalled state machine. None of these faults caused either.

**Fix.** [The leader compares itself with its peers](../315-a-leader-that-cannot-work.md), and makes way for one that does better. Four faults of the same kind went with it:

- A preferred replica that lacked the blob store took the lead back.
- A replica whose disk hung stayed ready, so each request to it waited for a timeout.
- So did each request to a follower that could not call the leader. It now fails at once.
- A leader that got SIGTERM could choose an heir that had died within the last second. It now asks the heir first.

**Cost.** The leader reads one small object a second from the blob store. Each follower sends it four small calls a second.

**Tests.** `unfit_leaders.rs` in `tools/simulation`, and `a_leader_whose_other_threads_hang_hands_over` in `crates/server/consensus`.
