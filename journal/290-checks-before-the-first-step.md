# Checks before the first step

`init`, `accept-data-loss` and each change of nodes check all that they need before they change anything. They do not take the description for the truth about the cluster.

## The problem

Seven bugs had one shape. A command believed `cluster.toml`, or began before it knew that it could finish. It then overwrote a key, gave up a running replica, or left a member that nothing could remove.

## The options

| Option | Verdict |
|---|---|
| `init` asks the cluster for its members | Rejected. `init` must work while the cluster is down, and "could not ask" would have to pass |
| `init` compares with the folder's own description | Not enough, because the guide has operators edit that very file. The nodes' configurations show what was last written, so the checks read those |
| Reading a description refuses folders that overlap | Rejected. A cluster from 0.2.0 with such folders could not even be stopped. Only a new overlap is refused |
| `accept-data-loss` refuses any member that the folder lacks | Rejected. An old disk names removed members, so the refusal could last for ever. A disk that is behind also misses new members |
| Each replica reports the peers that answer it | Chosen. It finds them through its log, its peers and the blob store's record. This also catches a replica that only the operator's machine cannot reach. Stopping the replica always ends the refusal |
| `accept-data-loss` gives up a silent store by itself | Rejected. The store may hold the only copies of contents and revocations, so removing it stays a step of its own |

The checks of the folder are in `crates/admin/cluster/src/folder/checks.rs`. None was measured, since they read a few small files.

## What remains

A folder that still has its bootstrap files may never have run, so `init` lets it change its replicas. The check in `accept-data-loss` covers the case that it has run after all.
