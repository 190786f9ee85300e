# Only an operator's command gives a store to a cluster

## What holds today

A store belongs to a trunk by one kind of empty file, `founders/seal-TRUNK-NUMBER`. [The architecture](../ARCHITECTURE.md#how-a-blob-store-is-recognized) lists the steps.

| Number | Written by | The store counts |
|---|---|---|
| 0 | `init` and `up`, for a new trunk or for a new partner | Until the log has a seal. After that, only beside another store |
| The highest | A repair or `cluster rewrite-record`, for an emptied store | By itself, until it gains a seal |
| Any other | The leader, only in a store that has a label | A folder needs the newest, and the only bucket needs the one that was read back last |

A store from before the labels is known by its bootstrap records. While the log has no seal, its records of the log's position are enough.

## The mistake

Servers decided for themselves whether an empty store was theirs. An empty store can be new, emptied, retired, mistyped or a bare mount point, and nothing in it says which. Each fix added a hint:

- The log recorded a hash of each store's address, and a store at that address passed. So [an emptied, retired bucket](bugs/ops-stale-leader-takes-an-emptied-bucket-back.md) was taken back by a leader with an old configuration.
- An empty subfolder `founders` meant "replace the lost store", for ever, also beneath a mount point.
- Bootstrap trusted the absence of its own records. So [a copy of an unused folder](bugs/git-unused-node-folder-starts-a-second-history.md) started a second history on an empty store. Random marks in each token kept the two apart, except for the tokens that `init` had written.
- `accept-data-loss` had a check of its own, which asked for no bucket's seal.

A design review counted six kinds of file that each answered "is this my store?".

## The options

| Option | Verdict |
|---|---|
| A label beside the seals, such as `labels/TRUNK` | Not built. It never expires. If `init` runs before the volume is mounted, the folder beneath would pass for ever |
| One number for every label | Not built, for the same reason. A repair must make a store count by itself, and `init` must not |
| The repair writes the recorded seal | Not built. Replicas without a store elect no leader, so their seal may be out of date, and the repair would have to be repeated |
| `init` succeeds without the store, and a later run labels it | Not built. Every copy of the folder could then label a store of its own. So the key is saved only after the label |
| The cluster folder lists the stores that it has labelled | Not needed. `init` labels an empty store only beside one that is the cluster's, which needs no record |
| A bucket of a pair must hold the newest seal | Not built. A bucket may lose its newest writes. It is retired if it lacks that seal and names another pair than the log does |

Two existing tests found faults in the first version. It labelled whatever store a restored folder named, even an older copy, and the right volume then had no label. So `init` first looks for the restore's note.
And while the store was silent, one reader after another waited 3 s for the label. The address had needed no request. Now readers fail at once, and the label is sought in the background.

## What it costs

- `init` must reach the store once. The kits for tests on several machines are prepared before their stores exist, so they write the label themselves.
- An emptied store needs a command.
- A copy of the cluster folder together with its store is the same cluster. The marks told two such copies apart if they were made before the first token.
- After a bucket has moved, the old one passes until the first contents are dropped from the new one. Its address used to rule it out at the first seal. No content is lost, because the bucket with the read-back seal has them all.
- A replica makes one or two more small reads for each check of its stores.
