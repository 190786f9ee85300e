# 240. Bind mounts that the node cache cannot see

**Superseded by [entry 295](295-a-tmpfs-for-each-job.md).**

## What held in release 0.2.0

- `checkout --method memory` is only for jobs that trust each other. **A bind mount that no process shows in `/proc` still reaches the files of later jobs.**
- The likeliest accident is closed: a node cache in a container [hands on no tree whose mount is shared](bugs/host-bind-mount-follows-a-folder.md).
- Overlays have no such gap. Their tree is handed on only once the kernel has freed the overlay, which no mount, descriptor or memory map can outlast.

## The problem

[The method](204-checkouts-in-memory.md) mounts a job's tree with no overlay, and searches `/proc` for bind mounts before it hands the tree on.
That search had been [widened twice](bugs/memory-map-follows-a-file-to-the-next-job.md). It still missed other PID namespaces, namespaces with no process, and mounts that are attached nowhere.

## The options

| Option | Verdict |
|---|---|
| List all mount namespaces through the kernel | It needs Linux 6.12, and misses detached mounts |
| Make the job's mount unbindable | `docker run -v` then fails, and `unshare -m` lifts the flag |
| Link each untouched file into a new folder, delete the old tree, and hand on nothing unless the kernel reports the old root's end | Built in commit 4f0bfb98. Every holder of an old name holds that root. It costs nearly all of the method's gain |
| Remove the method | Done in commit 96735455, and undone. No other method comes near the roofline, and its jobs are root, who can read the node cache's memory in any case |
| Hand on nothing outside the machine's own PID namespace | A container whose mounts are private would lose the gain for nothing |
| **Hand on nothing there if the mount is shared, and state the rest as the price** | Chosen |

`job-cost` ran alternately on 4 cores of a busy host, with 400,000 files. The cells give seconds of CPU time in the job's processes and the node cache.

| Job, share held | Default | `memory` | `memory`, with new names |
|---|---|---|---|
| Folders, 95% | 1.92, 2.54, 2.25 | 0.90, 1.39, 1.05 | 2.11, 2.14, 2.07 |
| Graphs, 95% | 2.36, 2.28, 2.16 | 1.16, 1.26, 1.31 | 2.25, 2.50, 2.55 |
| Folders, 65% | 3.09, 3.92, 3.04 | 1.77, 1.97, 1.58 | 2.58, 2.76, 2.83 |
| Graphs, 65% | 3.33, 3.27, 3.21 | 1.80, 2.24, 2.48 | 3.60, 3.60, 2.69 |

**We had expected new names to cost 0.45 s, and they cost 1.1 s,** as much as the overlay. That time comes after the job's clock has stopped, but a fleet's p99 is set by its busiest machines.
A link also moves the ctime, so a holder that set an attribute and let go during the renaming would have gone unnoticed. In one run of that commit's tests, a tree that nothing should have held was not handed on. We did not trace that.

So release 0.2.0 has one method more than 0.1.0. Each of the others is in 0.1.0's manual, and none can stand in for `memory` without changing where a job's writes go.
