# 227. Hooks read the feeds, and keep only a place

**Today.** The leader runs one task for each hook. The task reads the trunk, the events of branches and the events of drafts from the hook's place, and posts one event at a time.
The code is in `crates/server/hooks` and `state/src/hooks.rs`.

## The problem

A stock CI runner expects a webhook and a Git ref. The plan on paper was short: post in order and at least once, and replicate the place. Reading it against the code showed six gaps.

| Gap | Choice |
|---|---|
| There are three feeds, and nothing orders them. A hook that is an hour behind could get `landed` before `saved` | Once there has been a hook, each event that is not a trunk land gets a small row that says where all feeds ended after its command. Trunk lands need no row |
| Recording the place after each delivery adds one log entry for each land and hook | One entry every 5 s covers all hooks, and none is written while no place moves |
| `refs/heads/main` has moved on before a runner fetches it, and a gateway that is behind serves an older commit | The gateway answers `refs/lands/41` by name, and each event has `revision_ref` beside `ref` |
| After a loss of data, land 41 can be another change. A receiver that skips repeated ids would drop it | The id and the body hold the trunk id |
| A loss of data can undo a hook's removal | It pauses all hooks, as a restore does |
| A submit makes a `landed` event in two feeds | Hooks pass over the draft's copy |

## Options that were not built

- **Merging the feeds by time.** Times have one second of resolution, come from different replicas' clocks, and an import brings old ones.
- **A queue of bodies for each hook.** A dead receiver would grow the state without bound, or lose events. No feed is trimmed, so a place is enough. **Whoever trims a feed must stop at the oldest hook's place.**
- **A role of its own.** It would need its own election. The hooks instead share one worker thread on the leader, and hold it for at most 256 events.
- **Giving up on an event, or on a receiver that answers 410.** Both lose events without anybody deciding so.

## One run

A debug build with three replicas took 3,600 lands at 80 a second, on a busy machine, and its leader was killed twice. Four receivers on loopback checked each signature with the Python library of Standard Webhooks. Two of them used HTTPS.

- All four got every land in order. Each healthy receiver got 333 or 334 repeats.
- One answered 500 throughout, and so fell behind by two hours' worth of an ordinary day's lands. It then caught up in 1.1 s. Its first retries came after 0.26, 0.77, 1.8, 3.8 and 7.8 s.
- No receiver has failed for a real hour. Nothing in the code depends on how long a failure lasts. The effect of hooks on the latency of lands has not been measured.

By arithmetic, the places add 0.25% to the log's entries at 80 lands a second, and at most 43% at 40,000 lands a day. Events that are more than 5 s apart each cost one small entry.

## Git refs of drafts

A draft is one commit on its base, as a candidate is. A draft for a release branch has two forks in its history, and the gateway's positions allow one. So its line repeats the branch's commits, which are few.
Version 0 of Git's protocol must list a ref before a client may fetch it, so every such fetch lists the open drafts. An ordinary page of drafts can take 0.2 s of a replica. The gateway asks for a brief one, with an eighth of that budget and no policy.

## Next

A hook posts one event for each round trip, so a receiver 50 ms away gets 20 events a second, and falls behind in a surge. Batches would need another body than that of Standard Webhooks.
The rows that order the feeds are never deleted, like the events themselves. The simulation and the fault suite have no hooks.

## An hour of errors

A receiver answered with errors for a full hour, while 882 changes landed and the leader was killed five times. Within 3 s of its recovery it had got all 882 events, once each, in order and rightly signed.
