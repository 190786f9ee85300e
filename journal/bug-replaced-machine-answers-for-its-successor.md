# A replaced machine answered for its successor, so a replica that lacked acknowledged lands was elected (open)

Tier 1. Cases: `log-emptied-old-machine-answers-for-its-successor`.

**How it showed.** In the simulation, a replaced machine booted again and kept running. The leader and the successor acknowledged lands. The successor then went down, and the leader restarted on an older disk. The third replica was elected without those lands.

**Cause.** A starting replica asks every member how far it is. It matched the answers by name alone, so it took the old machine's answer for the successor's.

**Fix.** An answer counts only if it comes from the member's address, from a disk that is in the membership, or from an empty disk.

**Test.** `a_replaced_machine_does_not_answer_a_survey_for_its_successor` in `tools/simulation/tests/simulation/rollback.rs`. It failed without the fix.

**Attempt to break it.** An independent review repeated the schedule with real processes, and the old machine's answer did not count while it had its old disk. With an empty disk it still counts, if the other replicas' settings name its address, and a land's number was used twice (`log-emptied-old-machine-answers-for-its-successor`). This is not fixed, because the replicas cannot tell that machine from a new one that an operator has started to replace the successor.

**Cost.** If a member has moved to another address and its disk has gone back to an earlier id, a restart of the whole cluster needs that disk to be emptied.
