# A replica does not follow volumes, and a restore may still share a store

## What holds today

A folder is the store while it has the newest seal. Otherwise it counts as down, and the replicas keep new contents. They note no mount point on disk.
They do [complete a copy with the newest seal](547-a-covered-folder-completes-its-copy.md) that is mounted over their folder while they run.
A restore may go into a store that another trunk has used, and the trunks' claims protect each other's contents.

## The problem

The promise "nothing is stored beneath the mount point" had an exception: a replica must have seen the volume once. [The earlier design](272-following-a-volume.md) narrowed it with labels that replicas wrote on volumes, notes in their data folders, and copying through a held folder.

No design can remove the case itself. After an operator has copied the store to a volume, the two folders are equal, and the original bears no trace of the copy. A cluster that starts without the volume finds its true store.
What must hold is that the case loses nothing. Two rules give that without any knowledge of volumes:

1. The replicas drop a content only after a seal that is newer than its put. So the folder with the newest seal has every dropped content.
2. Each new leader seals at once, and only a folder that passes can gain a seal. So the other copy is refused from then on, by the replicas and by a repair.

The ways around rule 2 were guesses: an empty subfolder `founders`, and a note that a folder was "made anew". [The labels](521-only-an-operator-gives-a-store.md) ended both. The guide's steps for a move also delete the old folder's labels, so that only the volume can pass.

## The options

| Option | Verdict |
|---|---|
| Bind the label to the folder's inode, so that a copy needs a command | Not built. A cluster that starts without the volume would still run beneath it. Each moved cluster would need a new step, and nobody would gain |
| Keep the copying for a volume that is mounted under running replicas | Deleted, with about 260 lines. Such a volume now counts as down if it is older, and unmounting it ends that |
| One trunk for each store, so that a restore needs an empty one | Not built. A restore into the old bucket copies only what is missing. Into an empty one it copies every object, 72 million for a year of the planned load, while the cluster is down. The claims would have to stay for the stores that are shared already, so only about 150 lines would go. It ends no loss |

The branches for a trunk that ignores claims were deleted, because such a trunk must be upgraded first.

## What it costs

A copy that is made while the cluster runs is not of one moment. It can have the newest seal and lack an earlier content, and nothing notices that before `verify`. That was always so for a volume that was mounted while the cluster was stopped.
For a short time it also held for one that was mounted under running replicas. The guide therefore stops the cluster for the last step of the copy, and keeps the old store until `verify` has passed.
