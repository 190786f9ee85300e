# 547. A covered folder completes its copy

## What holds today

Each replica holds its folder store open. If a volume that passes for the store is mounted over that folder, the replica gives the volume every file that it lacks, except purged contents and labels.
A volume without the newest seal is still refused, and no replica notes a mount point on disk.

## The mistake

[The copying between volumes was deleted](522-no-copying-between-volumes.md), on the argument that the folder with the newest seal has every dropped content. That holds only for a copy of one moment.
A tool that copies in the order of names reaches `founders/` after every content's folder. Its copy of a busy store has the newest seal, and lacks what was stored during the copy.
Mounted under running replicas, it was used without a warning, and covered the only copy of those contents. The guide of 0.3.0 allowed that step.

## The options

They were judged by reasoning, and only the chosen one was built.

| Option | Verdict |
|---|---|
| Refuse a folder whose inode changes under a running replica | Not built. The next restart would accept it with the gap, and some file systems renumber their inodes |
| Check a new folder against the whole history | Not built. That is `verify`, which takes longer every year |
| Bring back all of the earlier design | Not built. Its notes, its labels and its use of the covered folder only served copies that the seals refuse |
| Copy from the held folder | Chosen. It adds about 130 lines, half of the earlier design |

## What it costs

A volume with the store in a subfolder cannot be unmounted while a replica runs, as in 0.3.0.
A copy that is mounted while the cluster is stopped, or that replaces the folder by a rename, is still believed. The guide's last copy and `verify` cover those.
