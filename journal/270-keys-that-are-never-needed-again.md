# A deleted key is never needed again

## What holds today

A chunk that returns after a purge is stored under `xx/ID.G`. Its generation G counts the purges of the chunk that a rekeying waiver has lifted. An erasure deletes only the generations of covered objects that its own tombstones know.
So a late, repeated or overlapping deletion reaches no key that a file needs, in a cluster or in a backup.

## The problem

The cleaned copy of a large file has most chunks of the purged one. They returned under the deleted keys, and S3 cannot fence a deletion. Two tests of backups lost a landed file that way, one through Trunkline's own hedged deletion.
The cluster guarded against it by waiting for every node, so such a file could not land while any node was down.

## The options

| Option | Verdict |
|---|---|
| Read the returned chunks back for longer | No time is long enough. Not built |
| Let each backup check and copy the waived chunks again | The backup is broken between two runs. Not built |
| A new key, announced by a new field of the waiver | Nodes of 0.2.0 drop unknown fields when they pass a record on. Not built |
| A new key, announced by the waiver's hash | Built. Old waivers keep their keys, so stored data needs no migration |

[Entry 225](225-tombstones.md) rejected new keys because every reader would need the tombstones. Every reader has them already. A regional cache of 0.2.0 misses the new key, and asks a replica.

## Consequences

- A land waits at most 3 s for a node to confirm a purge, and 3 s for the waiver. A node that is asked for a purged chunk catches up before it refuses.
- Release 0.2.0 writes only first keys. A read that finds a chunk under an older key copies it to the current one. Regional caches, `restore` and `verify --backup` read it in place.
