# 13. Bootstrapping a cluster, and how `up` finds its processes

## What holds today

A cluster is created only by an explicit bootstrap step, which uses up a one-time file and leaves a record in
the blob store. A replica on an empty disk always joins and never starts a trunk. `up` and `down` identify a
node by the lock that its process holds, and never by a pid file. This page calls the bootstrap step
*founding*, as the code then did.

## Bootstrapping uses up a one-time file

**Problem.** A replica on an empty disk must join its cluster, and must never start a new one. Two histories under one
trunk id would make every cache wrong. Yet `up` must be safe to repeat on any folder, and an operator's scripts may run
the set-up step again.

**Options.** We compared them by reasoning, and measured none. A *founder* is one of a new cluster's first replicas.

- *`init` writes the founders' data.* This needs no extra step. But every later copy of a node's folder would roll that
  node's disk back to the start.
- *A flag on `serve`.* The flag stays in the service unit for ever, and would found a second trunk the first time that
  the disk is wiped.
- *A ticket.* This is a file that is issued only when a new trunk id is made, and that `trunkline found` uses up.

**We chose the ticket.** It turned out to suit a restore as well. The ticket holds the history to start with, which is
empty for a new cluster. So `up`, `init` and `restore` share one code path.

**A hole in that design.** The administrator's folder keeps its copies of the tickets. When those were copied again onto
empty disks, they started a second history under the old trunk id. A test now reproduces this case. A file cannot know that its
copy has been used, so something else must record the use. The other replicas cannot, because in this case all their
disks are gone. The blob store can.

Each founder now writes a note to the blob store just before it creates its log, and refuses to found if its note
exists. A trunk begins only after a majority of the founders have written their notes. The remaining founders are a
minority, so they cannot begin a second trunk. We rejected a single note for the whole trunk, written by the first leader. Lands continue while the blob store is
down, so a trunk could have accepted lands before that note was written. Our design has two costs. `found` needs the blob store. And a founder that is
killed between writing its note and creating its log can only join afterwards.

## A file lock identifies a node's process

**Problem.** `up` must start only dead nodes, and `down` must never signal an unrelated process. A pid in `cluster.json`
cannot identify a node. Scripts restart nodes with the command lines in that file, which changes the pid, and pids are reused.

**Options.**

- *Check the pid's command line or start time in `/proc`.* This is safe, but it misses a node that was started by hand.
- *Search `/proc`.* This finds such nodes, but also an editor that has the configuration open.
- *Ask the port.* A paused node does not answer, and an unrelated process may.
- *A POSIX lock that `serve` holds.* `F_GETLK` names the holder, and the kernel drops the lock when the process ends.

**We chose the lock.** It is on a file of its own, because closing any descriptor of a file drops a POSIX lock. That
file is outside `data_dir`, which tests wipe. A killed process holds the lock for a moment longer, so `up` keeps
checking the lock while it waits, rather than deciding once.

## Changing a region restarts its caches

A cache reads its region's configuration once, at its start. Changing the configuration live would need state that
outlives a restart and can differ from the file. So `cluster add-cache` and `drain-cache` rewrite the configuration
files and restart the caches one at a time. The caches lose what they held in memory, and keep their disks. The tests add
and drain a cache, and also replace every replica, while eight writers and two CI machines run. No land or job fails. The cost in hit
rate was not measured.
