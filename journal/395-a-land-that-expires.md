# 395. Each copy of a working copy's land expires

**Today.** Commands send no window, and [refuse offline instead](506-refusing-in-rare-states.md). Replicas still honour the window of a command of 0.3.0.

## The problem

[A withdrawal](335-withdrawing-at-once.md) needs the cluster. If the user amended a commit offline, a request that a proxy or a paused node held could land the old version at any later time.

## The options

| Option | Verdict |
|---|---|
| Refuse the offline amendment | The request lands all the same |
| Withdraw from a background process once the network is back | It races with the request, which the same network releases |
| Let the replica ask the client to confirm | The confirmation can be held up too |
| Expire by the head's number | A quiet trunk never gets there |
| Expire by time | Built. A withdrawal that is not confirmed waits until the window has closed |

The clocks need not agree. The next window goes by the clocks of the replicas that have refused, and is half as long again as the slowest refused attempt. So a wrong clock or a slow link costs one more request.

We first took an offline command to spend 8 s on its retries anyway. A withdrawal gives up after 3 s, and the secret still landed, so the wait is now explicit.

Our first version made a new call for each window. During an outage that would have tripled the time until the command gives up, so the window is now set for each attempt of one call.

The replica checks the window when it takes the request up, and not in the log. A check in the log would change the replicated state, and would make each large land pass its verification twice.

## What remains

A request that has reached a replica in time can land. An offline command cannot know whether one has, so it still warns. A node of release 0.2.0 drops the window, and a link that has been slow for this land has a longer one.
