# 425. A land's window goes by a replica's clock

**Today.** Commands send no window, and [refuse offline instead](506-refusing-in-rare-states.md). Replicas still state their time to a command of 0.3.0.

## The problem

[The first window](395-a-land-that-expires.md) went by the client's wall clock. If that was 15 s ahead, the window opened only after an offline amendment had ended its wait of 7 s. A request that was held for 16 s then landed the secret that the user had amended out.

## The options

| Option | Verdict |
|---|---|
| Wait longer before an offline amendment | No wait covers every wrong clock |
| Take the time from the `Date` header of an earlier answer | That may be the clock of a cache or a proxy |
| Remember the offset of the last land | The clock may have been set since |
| Send the land itself with a closed window first | A node of release 0.2.0 would land it, which is right. But every other land would be sent twice, with its contents |
| Send an empty land with a closed window first | Built. It takes the land's own route, so it reaches a replica through every kind of node |

Every release refuses an empty land as `invalid`, so the query has no effect anywhere. A new replica adds its time to that refusal, and does not count the query as a land.

A node of release 0.2.0 drops the query's window, so the answer has no time. The client then sends the land with a closed window. An old node drops that too and lands it. If the copy reaches a new replica instead, the refusal states the time, and the next copy has an open window.

The time is rounded down to a second, and an answer that was held up makes it earlier still. Both errors only close the window sooner.

## What remains

Each land from a working copy costs one more round trip to a replica.

The window is a time on the replicas' wall clocks. It lasts longer if a delayed copy reaches a replica whose clock is over 2 s behind that of the replica that answered, or has been set back. The offline command warns in every case that the land may still happen.
