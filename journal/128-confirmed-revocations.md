# 128. `token revoke` waits until every node has confirmed

**What holds today.** Each replica and regional cache records in the log which version of the revocations it knows. `token revoke` returns when all have the new version.
After 65 s it [names the silent nodes and fails](516-done-means-that-every-holder-has-confirmed.md).

## The problem

The command said "Revoked" while a node that was cut off went on serving the token for 60 s. Each tier of caches behind that node added 60 s, because it took any answer for fresh news.
Reading the code showed three more ways to stretch a lease. A restarted cache began with a whole lease. A paused cache took buffered heartbeats for new ones. And the end of a lease was a flag that a timer set, so a resumed process served its queued requests first.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A lease of 5 s | Every election or restart of the replicas could stop reads |
| Always wait for a whole lease | True and simple, but every revocation takes over a minute |
| The command asks each node | The replicas do not know the caches, and an administrator's machine need not reach them |
| The replicas wait for the followers of their feeds | A cache can hold a lease through the blob store for days, and a restarted replica has forgotten it |
| **Nodes confirm in the log** | The list of nodes is as durable as the revocations. It costs one log entry for each node and revocation |

The waiting is in the command, so no request stays open for a minute. The first answer waits up to 2 s, because a caller who revokes their own token cannot ask again.

## What failed

At first a cache served as soon as it had the revocations, and confirmed them in the background. The independent check paused a cache in the first second of a new cluster,
and `token revoke` did not wait for it. A cache now lets nobody in until the log knows of it, which delays a new cluster's first read until its feature level has risen.

## What it costs

With any node down, a revocation takes 65 s unless `--no-wait` is given. The revocation is in force on all other nodes from the start.
The replicas cannot tell a removed cache from one that is cut off, so its own token must be revoked. `cluster drain-cache` does that, or lists it as a step.

Git gateways and node caches do not confirm. They follow a regional cache, and keep their bound of 5 s.
