# 240. Removing checkouts in memory

## What holds today

`checkout --method memory` is gone, so there are as many methods as in release 0.1.0. A tree is handed on only once the kernel has freed its overlay, which no bind mount, descriptor or memory map can outlast.

## The problem

[The method](204-checkouts-in-memory.md) mounted a job's tree with no overlay. The node cache searched `/proc` for bind mounts of the tree's folders before it handed them on.
That search had been [widened twice](bugs/memory-map-follows-a-file-to-the-next-job.md), and still missed other PID namespaces, namespaces with no process, and mounts that are attached nowhere. Such a mount followed its folder into later jobs.

## The options

| Option | Verdict |
|---|---|
| List all mount namespaces through the kernel | It needs Linux 6.12, and misses detached mounts |
| Make the job's mount unbindable | `docker run -v` then fails, and `unshare -m` lifts the flag |
| Link each untouched file into a new folder, delete the old tree, and hand on nothing unless the kernel reports the old root's end | Built, as "Give a returned tree's files new names instead of searching /proc". Every holder of an old name holds that root |
| Hand on nothing | Each job would unpack all its files, which costs more than an overlay saves |
| **Remove the method** | Chosen |

`job-cost` ran alternately on 4 cores of a busy host, with 400,000 files. The cells give seconds of CPU time in the job's processes and the node cache.

| Job, share held | Default | `memory`, with the leak | `memory`, with new names |
|---|---|---|---|
| Folders, 95% | 1.92, 2.54, 2.25 | 0.90, 1.39, 1.05 | 2.11, 2.14, 2.07 |
| Graphs, 95% | 2.36, 2.28, 2.16 | 1.16, 1.26, 1.31 | 2.25, 2.50, 2.55 |
| Folders, 65% | 3.09, 3.92, 3.04 | 1.77, 1.97, 1.58 | 2.58, 2.76, 2.83 |
| Graphs, 65% | 3.33, 3.27, 3.21 | 1.80, 2.24, 2.48 | 3.60, 3.60, 2.69 |

**We had expected new names to cost 0.45 s, and they cost 1.1 s,** as much as the overlay. A link also moves the ctime, so a holder that set an attribute and let go during the renaming would have gone unnoticed.
In one run of that commit's tests, a tree was not handed on although nothing should have held it. We did not trace that.

## The price

The renaming came after the job's clock had stopped. On an idle machine, a warm job still took 0.6 to 0.9 s instead of 1.6 to 1.9 s. But a fleet's p99 is set by machines whose CPU is full, and there the method would have gained nothing.
No method now reaches half of release 0.1.0's CPU time.
