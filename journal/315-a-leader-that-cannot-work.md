# When a leader gives up the lead

**What holds today.** A leader keeps the lead only while it can do its work, or while no other replica could do better. [Entry 355](355-one-test-for-leaders-and-heirs.md) has replaced the test of the network, and ended the first limit below.

## The problem

A leader stayed as long as a majority answered its pings. Pings touch no disk and no blob store, and use connections that the leader dials.
So [three ordinary faults](bugs/log-unfit-leader-keeps-the-lead.md) of one machine stopped all lands for as long as they lasted.

## Options

| Option | Verdict |
|---|---|
| Step down after a fixed time without a write, or without the blob store | A fault that all replicas share, such as a busy disk or an outage of the store, would cause one election after another. Not built |
| Count only the pongs of followers that can call the leader, and step down without a majority of them | The former leader still reaches the others and campaigns first, so it would win again. Not built |
| **Compare the leader with its peers, and hand over to one that does better** | Chosen |

| Fault | Evidence | Action |
|---|---|---|
| The log's disk | For 5 s the leader has finished no write while a peer holds a later entry, and the others are a majority | It steps down. It cannot campaign until its disk takes a vote |
| Incoming connections | Each follower calls the leader twice a second, and says in its pongs when three calls in a row have failed | It hands over, if those who can call are no majority and the others could elect a leader without it |
| The blob store, or the service's threads | Three times in a row, the leader fails a test of 4 s and a peer passes it in 2 s | It hands over to that peer |

A preferred replica, and the heir of a starved leader, must do as well in that test as the leader. Otherwise the lead would return to the broken machine.

The leader tests the store with a read every second, and with a write only while contents wait and none gets stored. A peer is tested with a write, and only when it might take over.

## Limits

A store that takes the 16 KiB probe from the leader, but not its contents, causes no hand-over. Nor does a disk that hangs only on reads of old entries.
A leader that reaches one of two stores counts as fit. A replica of release 0.2.0 cannot be tested, and counts as fit.
