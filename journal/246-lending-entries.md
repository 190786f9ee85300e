# Copying entries from a replica that waits behind the guard

**What holds today.** After 3 s without a leader, a running replica asks its peers for the entries that follow its own. Only a replica that has not passed the guard answers. The guard's rules are unchanged. [Entry 356](356-fewer-waits-for-the-blob-store.md) has added snapshots and diverged tails.

## The problem

[A simulated run](bugs/log-only-holder-waits-behind-the-guard.md) stalled with a running majority. The only copy of some acknowledged lands was on a replica that had restarted while a blob store was down.

## Options

| Option | Verdict |
|---|---|
| Let the simulation excuse the wait | The test would be less strict, and the wait is not necessary. Not built |
| A running majority stands in for the blob store in a survey | It can vouch for the list of voters. But the store also names machines that are about to get a vote, voids tickets, and closes a trunk after an accepted loss. Each would need a new argument. Not built |
| The waiting replica sends appends in its former leader's name | Its disk no longer says who that leader was, and Raft allows only one leader in a term. Not built |
| **The others stop Raft for a moment, and append the entries themselves** | Chosen. The effect is that of a delayed append, which Raft must bear anyway. `lending.rs` has the argument |
| Also copy a snapshot, or replace a tail that differs | That would end the rest of the bug. But it destroys data on the word of a disk that nobody has compared with its peers since it started. Not built |

## A wrong guess

I expected the copying to repair the seed itself, and the seed did pass. But the new timer had changed its history from 6.9 s on. With the timer held back until the faults were over, the old history came back and still stalled:
the lender had cut its log five entries too far. A real log is over 3,000 times as long, unless its entries are large.

Both other open waits for the blob store stay. When the longest log is lost there is nobody to copy from, and when no majority runs there is nobody to elect.
