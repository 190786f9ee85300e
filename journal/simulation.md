# The simulation, and what it found

**Why not `turmoil`.** We meant to use it, and read its API first. It has no way to freeze a process or jump one
clock, which are two of our faults, and our disk is a trait of our own in any case. What remains is its
central idea, one paused tokio runtime a host, and a network of under 200 lines. Ours holds bytes up in a
partition and delivers them afterwards, as TCP does; late messages from dead processes are what the guard must survive.

**Replay** needs `--cfg tokio_unstable` for the whole workspace: tokio wakes the waiters of a `watch`
in random order, and only an unstable call seeds that. A test runs seeds twice and compares all that clients saw.

**Faults** are drawn from 2 to 8 kinds a seed, out of 18, for 15 s. Then everything heals, every land must get
its verdict, and the clients' record is checked against each replica's trunk. `reports/simulation.txt` has the long run.

## Bugs

None gave a wrong answer. Seeds are those of the fault generator at the time.

1. **The log was cut ahead of the state's last fsync** (5 of the first 300 seeds). At start we synced the state,
   then `openraft` applied committed entries again and took the result for a durable snapshot. After a cut
   of the log and a power loss the replica had to rebuild; when several did at once, the cluster was lost.
   Now the state is synced again before Raft runs.
2. **A dead sender held the snapshot slot for 40 s** (seed 521; 4 of 1,800 seeds stuck alike). A leader lost power halfway
   through a snapshot, and the receiver refused the next leader's until the silent connection timed out. Our first
   guess, that `openraft` had dropped its sending task, was wrong. Now the latest sender takes over.
3. **A wiped replica never found a leader that was not among its seeds** (scripted: three grow to five). It
   heard of the new members while asking for its marker, and forgot them before asking for its seat.
4. **Removing the leader succeeded and reported a refusal** (same test). The request was sent again to the next
   leader, who had pinged nobody yet and so saw no live majority.

The checker had a flaw too: when a split history also left the cluster stuck, it reported only that it was stuck. It now
looks for lost lands first.

## Planted bugs

| Bug | Planted in | Reported as |
|---|---|---|
| Acknowledgement before fsync | the simulated disk | a lost land |
| No rollback guard | a field that exists only under a feature of the simulation's tests | a lost land |
| No change-id check | a wrapper that hides that table | a land that was refused, and landed |

The last never shows as a double land here: a second sending conflicts with the first.
