# A replaced machine ousted its successor, which went on reporting itself healthy

Tier 2. Cases: `log-replaced-machine-returns-and-ousts-its-successor`.

**How it showed.** A replaced machine booted once. All three replicas then reported healthy, but one crash stopped lands. A replica that an operator had removed also went on answering reads, and heard of no later revocation.

**Cause.** The leader let any replica replace the member of its name. A replica checked only once, after its start, that it was a member.

**Fix.** A replica that already has a state cannot replace a member that answers at another address. An empty replica still can. A replica that hears from no leader asks its peers twice a second to be a member. If a leader does not count it as a voter, it stops answering until it is one again.

**Test.** `a_replaced_machine_that_returns_does_not_oust_its_successor`, `a_successor_that_was_ousted_while_it_was_cut_off_notices_and_rejoins` and `a_removed_replica_that_keeps_running_stops_answering` in `tools/simulation/tests/simulation/membership.rs`. They failed without the fix.

**Attempt to break it.** An independent review left the old machine running while another disk was rolled back, and a replica that lacked lands was elected. See [that bug](replaced-machine-answers-for-its-successor.md).

**Cost.** The request to join has a new optional field, which an older leader ignores. A replica whose disk moves to another address joins about a second later.
