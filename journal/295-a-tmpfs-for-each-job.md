# 295. A tmpfs for each checkout in memory

**Superseded by [entry 536](536-overlays-on-request.md): `memory` now means `volatile`.**

## What held in release 0.3.0

`checkout --method memory` gives the job a new tmpfs, into which the node cache unpacks all files. Nothing is inherited, and nothing is handed on.
The files count towards the node cache's memory limit until the kernel reports that it has freed the tmpfs.

## The problem

In release 0.2.0, each such checkout was a bind mount of the node cache's one tmpfs, and later jobs inherited its untouched files.
The node cache searched `/proc` for whoever still used them. [That search missed hidden bind mounts](240-unseen-bind-mounts.md).
An independent test then showed that it also missed overlays, and that `mount -o remount,ro` in one job reached all the others.

## The options

| Option | Verdict |
|---|---|
| Search for overlays too | It would be the fourth widening of a search that cannot be complete, and does nothing for mount options |
| Give each inherited file a new name | Built earlier. It cost 1.1 s of CPU time for a large job, had a gap, and still shares the mount options |
| Make `memory` mean `volatile` | Safe, but a job's writes would then go to the disk |
| **A tmpfs for each job** | Chosen. Two jobs share no inode and no superblock, so there is nothing to search for |

## The cost

Each job unpacks all of its files, so on a warm machine the method has lost most or all of its advantage over an overlay. That has not been measured.
The request has a new field number, so a command and a node cache of different releases agree on `volatile`.
