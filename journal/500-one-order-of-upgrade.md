# 500. One order of upgrade, from one release back

## What holds today

- An upgrade has one order: replicas, regional caches, gateways and search nodes, then clients.
- A server serves the previous release's programs, except for backup jobs. A new program has no fallback for an older server, and says so when it needs a newer one.
- Programs before 0.3.0 are refused by their protocol version. Stored data of every format still opens.
- A replica proposes no command below the *base level*, which is the previous release's feature level. That wait is in one place, `Replica::propose_slow`.
- The leader raises the level to the base once a majority of the members has answered and none that answered is older. Any higher level needs an answer from every member.
- A regional cache serves only after a replica of its own release has recorded it.

## The mistake

[Decision 53](053-formats-that-evolve.md) promised upgrades in any order. Every new field therefore had to survive every path through an old node, and every
new command needed a second way to work below its level. A review of the design counted 33 files outside the state machine that tested a feature level, and 81 source files that named an old release.

The bugs showed that the promise could not be kept. An old program decodes a record and encodes it again, which drops the fields that it does not know.

| Attempt | What was left |
|---|---|
| [Refuse an old backup job's first call](bugs/mix-old-commands-backup-changes-a-version-over-a-number.md) | Its other calls [went through an old cache](bugs/mix-backup-beside-an-old-cache-loses-a-block.md) |
| Demand a new version for each call of a backup | A job that [stalled before the level rose](bugs/mix-stalled-old-backup-changes-a-version-over-a-number.md) still dropped a field. A slow new cache [made a run fail](bugs/mix-old-nodes-refusal-ends-a-call-to-a-slow-new-node.md) |
| Refuse the stalled job's later calls | The old `verify` made the same calls, and [reported damage](bugs/mix-old-verify-calls-an-upgraded-cluster-damaged.md) |
| [Record each cache's level in the log](376-a-version-keeps-its-meaning.md), and guess whether an old gateway is left | Versions that were saved meanwhile kept the old meaning for good, and a retired cache held the cluster back |

## The options

| Question | Option | Outcome |
|---|---|---|
| Where does a replica wait for the base level? | In its readiness | Not built. It would also refuse reads, which need no level |
| | In the one function that proposes | Chosen. About 30 tests of a level and their other branches went |
| When does the level rise to the base? | When every member answers, as before | Rejected. Older data with a replica that was added and never started could never rise, because removing that replica is itself a command |
| | At once, without asking | Rejected. One replica that was upgraded by mistake from 0.2.0 would stop the other two for good |
| | When a majority answers, and none of them is older | Chosen |
| What does a new cache do beside old replicas? | Serve, and go on stating its level | Rejected. That field serves only the wrong order |
| | Refuse to serve, and say why | Chosen. The mistake shows at the first cache, while the others still serve |

A replica of 0.2.0 cannot be refused at the handshake, because 0.3.0 sends the same peer version. So the roll call for a standing ticket still gives up if a voter refuses it.

## A wrong guess

We expected the simulation to need no change. But most of its seeds had always run at feature level 1, because only runs with reviews or regions told the replicas their own level.
With the base level those runs took no land. Once they ran at the current level, the planted bug "a mark drops all contents" was no longer caught: replicas keep a stored content for ten minutes,
and the leader reads it back and stores what is missing. So the plain seeds had been testing a way of dropping contents that no current cluster uses.

Every run now keeps contents for one second, and ends only when nothing is retained. The planted bug also skips the read-back.

## What it costs

- Users of 0.2.0 upgrade through 0.3.0, or stop all nodes.
- Backups pause from the first upgraded replica until the backup jobs follow the caches.
- A cache that is upgraded too early serves nothing until a replica follows.
- A backup job of 0.2.0 reports the refusal as "the node that answered is too old". That text is the old program's own.
- New log entries still carry the caches' level as the constant 6, because a replica of 0.3.0 reads it during an upgrade.

The tests are in `crates/cli/tests/e2e/upgrades`: `rolling.rs`, `refusals.rs` and `stored_data.rs`.
