# 94. Staging the contents of drafts, and collecting garbage

## What holds today

- The contents of a draft go to `staging/WEEK/ID` in the blob store, and not into the Raft log. They count against the token's upload quota.
- A week is 28 ticks in the log. The leader proposes a tick when a tick's length has passed on its monotonic clock. `week_s` sets the length of a week.
- A version that is saved in week S relies only on contents that have landed, or that are staged in week S − 1 or later. A save copies older ones forward.
- A version expires at the start of week S + 6. The same tick closes week S − 1, and the leader then deletes that prefix. No other key is ever deleted.
- A land never relies on a staged copy. It sends staged contents through the log like any others, and they get permanent keys only if it is accepted.
  A land of over 1 GiB copies them straight to their permanent keys instead.
- The uploads of large lands stay [in the log](068-uploads-through-the-log.md). Those that overflow the replicas go to staging, and a land that names part of an upload stores only that part.

## The problem

Most versions of a draft never land. Their contents must not fill the log, whose every byte costs two disk writes on each replica. Nor may they stay in the blob store for good.
But until now nothing was ever deleted, and every promise about durability rested on that.

The usual answer is to mark what is reachable and sweep the rest. That races with every land that reuses an unreachable object, and it must read all of history.
We wanted a deletion that is safe by its key alone. So garbage has a prefix of its own, and whatever must last is copied out of it.

## What we changed in the plan

**Weeks are counted in the log, and not read from a calendar.** The plan took the week from the leader's clock. A leader whose date jumped three months ahead would
then have deleted every live draft, and nothing could bring those back. A limit on the size of a jump needs a second clock to compare with. Ticks need none: the date plays no part,
and a monotonic clock that jumps gains one tick, which is six hours. The price is that weeks can run slow. Every replica keeps time, so a change of leader costs nothing. But a replica that restarts begins its wait again,
and no tick passes while the cluster is down. We accept that, because it errs towards keeping data.

**A deposed leader may go on deleting.** It can be paused between reading the state and sending the deletion, and the blob store has no fencing. That is harmless, because a closed week never opens again.
A paused *writer* is the mirror image: its put can arrive in a week that has been deleted. The state machine refuses its version, and the leader's next pass lists the prefixes and finds the stray object.

**A submit sends the contents through the log.** The plan copied them to their permanent keys before the land was proposed. Each submit that then lost a conflict would have left its bytes
in the store for good. The log already holds contents until a verdict, and drops those of a refused land. A submit reads from staging and takes that path, so it is exactly as durable as any land.

**Except above 1 GiB.** That is a quarter of `upload_backlog_bytes_max`. A larger land would push its own uploads out of the log and back into staging, and never finish. It copies to the permanent keys instead,
and runs the rule dry before each slice of 2 s, so it stops once it is sure to be refused. What it has copied by then stays. This is the one remaining way for unused bytes to last.

## Two leaks that are closed

1. One named object got its whole upload stored, with up to 512 KiB of other contents. Now a replica sends the named objects through the log again as an upload of their own, and the land relies on that one.
2. From 2 GiB of held uploads on, the leader stored the oldest under their permanent keys, whether or not a land ever came. Now it stages them, and their land finds them there.

## Why large lands do not go through staging

One path for all uploads would be simpler. But a land would then wait for the blob store, and would need it to be up. On separate machines, the land of `asset` took 40.2 s
when it waited for Garage, and 2.8 s [through the log](068-uploads-through-the-log.md#measurements). Staging is worse than that old path, since each object is written twice.

We also sent the same shapes both ways with the command line: as a `land`, and as a `draft save` and a `submit`. Three replicas, two caches and the three Garage nodes shared one machine
that was badly overloaded by other work. **Each cell is one run,** so trust only the large ratios.

| Blob store | Change | `land` | `draft save` | `submit` |
|---|---|---|---|---|
| A folder | One file of 256 MiB | 6.8 s | 2.3 s | 6.1 s |
| | 3,000 files of 3 KB | 1.7 s | 0.8 s | 0.8 s |
| Garage | One file of 256 MiB | 6.7 s | 7.2 s | 9.6 s |
| | 3,000 files of 3 KB | 1.9 s | 21.9 s | 2.0 s |

On a folder, staging costs little. On Garage, each object is a request of its own, and many small files take twelve times as long. So lands stay in the log, and a draft of many files is slow to save on Garage.

**This measurement found a bug.** A long copy answers every 2 s with "made progress", which restarts the client's deadline. The JSON form of an error dropped that flag, so the submit of 256 MiB gave up after 3 s.
No test had a copy that took so long. The table was measured after the fix. A draft of 1,100 MiB, which skips the log, was then saved in 4.3 s and submitted in 8.0 s on a folder.

## Tests

`garbage` in `crates/cli/tests/e2e` runs a real cluster with weeks of a few seconds, on a folder, and `garage` runs the same on Garage. Writers save, land, submit and read, and they reuse contents of every age
without sending them again. Meanwhile replicas are killed and paused. A refusal for a missing content is accepted only if nothing alive needed that content. At the end the staging area must be empty,
no unlanded content may have a permanent key, every landed file must read back, and `verify` must pass.

| One run | Weeks | Saves of new contents | Saves of old ones | Lands of old ones | Submits | Reads of live drafts | Reads of expired ones | Refused, since the content was collected |
|---|---|---|---|---|---|---|---|---|
| A folder | 16 | 260 | 311 | 131 | 82 | 167 | 50 | 21 |
| Garage | 29 | 249 | 260 | 117 | 61 | 123 | 84 | 70 |

When we stopped saves from copying old contents forward, the run on a folder failed with "d131 has lost its content".

`clocks` moves the date three months ahead, and checks that the week stays the same and a draft stays readable.
