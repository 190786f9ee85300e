# 65. One node cache for all users and containers of a machine

## What holds today

- A command does all the work in its own folder: claiming it, writing plain files and the state, and removing it. The daemon, which is the node cache's process, lists files,
  sends their bytes, and mounts an overlay on a folder that the command passes as a file descriptor. The private and the shared daemon are one program with two sockets.
- An overlay is attached in the caller's mount namespace. Its writable upper layer is reached through an *idmapped* mount, a mount that translates user ids, and that mount maps only the job's
  user id. A second mapping makes root's files in the read-only image appear to belong to the job, so all users share the same cached contents.
- With `TRUNKLINE_DAEMON`, every request to the cluster goes through the daemon. The daemon does the TLS and copies bytes.
- The cluster must have accepted a job's token within the last 2 s before the job gets any cached byte.
- A shared daemon serves no FUSE mounts.
- [Decision 81](081-fair-fetches-and-a-fixed-method.md) has since given each container a fair share of fetches, and charges an overlay for its image and its segments.
- The threat model below lists what was not defended at the time. [Later fixes](bugs/README.md) cover root without a user namespace, mounts that hide files, jobs that may mount, FUSE files, subordinate ids, the cache's memory and joined fetches.

This supersedes two parts of [decision 27](027-starting-the-node-cache.md): that callers in another mount namespace are refused, and that the
daemon clears the folder of a killed command. It also removes the rule that jobs on tmpfs get plain checkouts when many run at once, which came from
[decision 44](044-a-hundred-jobs-on-one-machine.md).

## Problem

The fast checkout needed root, and containers could not share a node cache, because every request named a path. Testing from outside
had found three more faults with the same cause, which is that the daemon worked in its callers' folders:

- The first job's umask and `ulimit -f` governed all later checkouts.
- A daemon that was killed while it worked inside one of its own FUSE mounts hung for good, in 13 of 30 tries.
- A release ran in the daemon while a land ran in the command, with no lock between them.

## Who writes the job's files

Only the second option was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Threads of the daemon take on the job's ids and mount namespace | A thread cannot enter a user namespace, and takes neither the job's limits nor its security profile. `/proc/self` would lead a job's paths to the daemon's descriptors. A root process would parse the job's state and ignore files |
| **The command does it, and the daemon streams the bytes** | The kernel applies all of the job's restrictions by itself. The daemon reads nothing that the job wrote, except its calls |
| The daemon passes the descriptors of the files that hold its cached contents | A job that is root in its container could reopen one for writing through `/proc/self/fd` |
| The daemon starts a helper inside the job's namespaces | It costs a process for each job, to do what the command can do already |

Streaming the bytes costs time. Ten plain checkouts and releases of 8,000 cached files were timed on tmpfs, twice each and alternately, on a busy machine:

| | Wall time | CPU time of the commands and the daemon |
|---|---|---|
| Before (914f062) | 2.8 s, 2.5 s | 3.5 s, 3.2 s |
| After | 3.3 s, 3.0 s | 4.4 s, 4.1 s |

On ext4 the runs of one binary differed by a factor of three, so they showed nothing. We accept the price, because a CI job no longer needs plain files.

A second price is that nobody cleans up after SIGKILL. The command defers SIGINT, SIGTERM and SIGHUP until it has cleaned up its folder. After
SIGKILL the folder stays marked as unfinished, and the next `checkout` or `release` clears it.

## Whose credentials the overlay has

Overlayfs checks the caller against the overlay, and then works on the layers with the credentials of whoever mounted it. Two kinds of work
have no check against the caller: emptying the work folder at mount time, and creating a copied-up file in its upper parent folder.

| Option | Outcome |
|---|---|
| The job mounts in a user namespace of its own | Usual container profiles forbid it. Not built |
| The mounter has the job's user id and no capabilities | Overlayfs makes its work folder with mode 0, and cannot then use it. We learned this from reading, and did not build it |
| The mounter is root in a user namespace that maps only the job | It needs a helper process and `userxattr`, under which a job can forge overlayfs's attributes and cannot rename a lower folder. Not built |
| The mounter has the job's user id and five capabilities | **Not enough.** With this alone, a job had the daemon delete a file of root's that lay under its work folder. `an_overlay_changes_nothing_in_other_users_folders_within_its_layers` reproduces this if the idmapped mount is removed |
| **The same mounter, and the upper layer is an idmapped mount of only the job's user id** | The kernel refuses every write to an inode whose owner is unmapped, whatever the capabilities |
| The upper layer is on the daemon's disk | Local work would depend on the cache folder, and escape the job's disk quota. Not built |

Two kinds of file system store the job's user id as the container sees it: a container's own tmpfs, and a volume that is already idmapped. The daemon cannot learn that id, so
the job states it. The daemon then checks that the job's folder keeps its owner and group under the resulting mapping.

Our first check compared only the owner, and had two holes, both found by reading it again. A job could claim any group. And an unmapped owner shows as
65534, which is also the user `nobody`, so for that user every mapping seemed right. The check now also asks whether the folder is writable.

## Knowing when a job has gone

A descriptor of the overlay or of the namespace would keep a dead container's mounts alive. Polling the mount's id would lose track of a job that
copies its mount namespace. So the daemon sets an inotify watch on the overlay's root. The kernel reports the watch's end when it frees the file system,
whichever namespace held the last copy of the mount. The daemon then gives back the job's quota and releases the cached contents that the job held.

## Reaching the cluster

A job may have no route and no CA file, yet `land`, `log` and `cat` use the full client library. A daemon call for each kind of request would have duplicated the
protocol, and a proxy that parses HTTP would have added a server to a root process. Instead the daemon connects to one of its configured nodes, does the
TLS, and copies bytes. The job's own client retries and fails over as usual, and the node checks the job's token on each request.

Such a job has no folder in which to keep the highest trunk number that it has seen. Each of its commands therefore begins by asking a majority of the replicas for the head.

## What the daemon inherits

A private daemon is started by whichever command comes first. It now clears its environment, sets its own umask and raises its soft limits. It cannot raise
a hard limit or lower its nice value. So each checkout reports the caller's limits, nice value and number of cores, and a daemon with fewer resources than the caller exits, so that
a new daemon can start. A daemon that serves a FUSE mount keeps running. A daemon also remains in the first command's control group, which only a service manager could change.

## Speed

The target is that jobs in containers have a p99 within 1.15 times that of jobs run as root, on separate machines. That has not been measured. As a stand-in, one quiet machine ran eight
small clusters at once at commit 750d776. Each had one CI machine, pinned to two cores, with four bursts of 11 jobs of 4,000 files. Root's jobs and jobs under
bubblewrap ran alternately, and a container's start counts towards its job's time. No job failed or read a wrong byte.

| Root / container, in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Median job, as the mean of the machines | 140 / 163 | 118 / 141 | 135 / 151 |
| Slowest of a machine's 44 jobs, as the median of the machines | 413 / 381 | 279 / 328 | 328 / 354 |
| Slowest of all 352 jobs | 807 / 645 | 535 / 499 | 568 / 461 |
| CPU time of a job, node cache included | 263 / 279 | 195 / 234 | 231 / 259 |

The second row is closest to a p99, and its ratios are 0.92, 1.18 and 1.08. The host was busy during root's first run, and quietest during the second pair.
A container adds 16 to 23 ms to the median job. Most of that is probably bubblewrap itself: on a busy machine it took 22 ms to start, and a warm checkout
took 20 to 25 ms inside it against 17 to 18 ms for root.

## Threat model

The daemon runs as root. The attacker is any process that can reach the shared socket, with or without a valid token. It may have a user namespace
of its own, and it controls its folder at all times, also while the daemon works there. The kernel, the cluster and the daemon's own user are trusted.
The tests are in `crates/cli/tests/e2e/containers`.

| The attacker tries to | What stops it | Tested |
|---|---|---|
| Read cached contents with no token, or a forged, foreign or revoked one | The cluster must have accepted the token within 2 s. This is checked before and after each read by id, and before each piece of a stream, each mount of an overlay and each connection that the daemon relays to the cluster (a *tunnel*). Cached contents are kept apart by the token's trunk id | Yes |
| Make the daemon connect to another host, or read a file as its CA | The shared socket ignores the caller's settings. A tunnel leads only to a configured URL | Yes |
| Mount over a folder that is not its own | The root, the upper folder and the work folder must belong to the user that the kernel reports for the socket | Yes |
| Lead the daemon elsewhere with symlinks or renames | The daemon gets a descriptor, and resolves two fixed paths beneath it with no symlinks and no mount crossings | Symlinks |
| Mount in another's namespace | The daemon enters the namespace of the process that connected, and the kernel refuses a folder from any other | Yes |
| Have overlayfs write or delete another user's files | The idmapped upper layer | Yes |
| Forge redirects or opaque marks | They are `trusted.*` attributes. A whiteout hides only the attacker's own files | No |
| Gain privileges from setuid files or device nodes, or escape `noexec` or a read-only mount | Overlays are `nosuid` and `nodev`, and keep the folder's `noexec`. The mounter cannot make devices. Overlayfs refuses a read-only upper layer | The mount's flags |
| Unmount another's overlay, or uncover a mount that hides something | A `trusted.*` attribute on the overlay must name this mount's unique id and the caller's user id | Yes |
| Damage the cache or another job's files | The job gets no descriptor from the daemon. Lower layers are read-only | Files of other jobs |
| Stop the daemon, or change its capacity | Only the private socket does that | Stopping |
| Use up connections, memory, mounts or disk | A user gets half of each quota, and a container a quarter. Memory is charged before a request is read | Connections, and false sizes |
| Block the daemon with a FUSE descriptor or a lingering socket | Each connection has its own thread, and accepts no descriptors until it has that thread. Refusing descriptors needs Linux 6.16 | A lingering socket |
| Keep a connection after its death, by sending the descriptor that would end it | Each second, the daemon ends the connections of processes that have exited. It shuts the socket down, discards its queue and interrupts its thread. It keeps no descriptor but those of files and folders | Yes |
| Make another job's checkout fail, by requesting the same files with false sizes | A job's last two attempts join nobody else's fetch | Yes |
| Empty the cache or evade its quota, by starting fetches and hanging up | A segment that is not written yet is forgotten when its last caller leaves | Yes |

These are not defended:

- **Root without a user namespace.** A job with the daemon's own user id gets no idmapped upper layer, so that `chown` works for it. It can have files
  created in other users' folders, if those lie inside a folder that it owns.
- **Mounts that hide files.** An overlay shows its upper layer without the mounts inside it. A job that may rename a folder can move it into the upper layer,
  and then read its own files beneath a mount in that folder. The kernel's own overlays in user namespaces look equally open to this; we did not try it.
- **A job that may mount.** Root in a user namespace that owns the job's mount namespace can remount its overlay without `nodev`, `noexec` and `nosuid`, because the kernel
  does not lock the flags of a mount that the daemon attaches. The job cannot create a device node, but it can then open a node that already lies in its folder.
- **A job that has `/dev/fuse`.** Closing a FUSE file waits for its server, and not even SIGKILL ends that wait. While such a job lives, it can keep a stopped daemon
  from exiting. Killing the job ends the wait, unless the job has made itself unkillable in the same way. Aborting its connection in `/sys/fs/fuse/connections` always does.
- **Several identities.** A job that can create namespaces counts as several containers, and so can take its user's whole share, which is half of each quota. The limit on disk space is for each container only.
  Two users, or one with subordinate ids, can use up a whole quota.
- **Fair shares of the network and the CPU.** Fetches queue in the order in which they come. All jobs share the daemon's connections to the cluster.
- **Side channels.** Timing and `fetched_bytes` show what others have fetched. The daemon's metrics need no token.
- **An impostor's socket.** A job cannot tell which process listens on the socket, so the socket's folder must be writable only by root.

### An independent review

A reviewer who had written none of the code read the daemon, and attacked it with unprivileged processes on Linux 7.3. No attack read or changed another job's bytes. These attacks worked, and are fixed:

| Attack | What happened |
|---|---|
| Send the daemon the job's own end of the connection, and read no replies | The thread stayed blocked after the job had died, and kept its quota. The attack needs no token |
| Send a lingering TCP socket together with its peer | The same. Shutting the connection down was not enough, so the thread also gets a signal |
| Send a FUSE file together with its device | The same, and the daemon could then not be killed until the FUSE connection was aborted |
| Prefetch a victim's uncached files with false sizes, from 16 connections | 3 of 6 checkouts of 200 files failed, because each of their four attempts joined a fetch that was bound to fail. After the fix, 0 of 12 failed |
| Start a large fetch and hang up | The planned sizes evicted the rest of the cache, and the fetch went on. This was shown in the node cache's own tests, not through the socket |

One more attack worked, and is listed above as not defended: a job remounted its overlay, and read a copy of `/dev/zero` that lay on a `nodev` volume.

The following were tried on large files in the data-only layer, both with and without a user namespace. Each was refused or changed only the attacker's own copy.
Another job's bytes, modes, sizes, times and link counts stayed the same.

- `mprotect`, `MADV_REMOVE`, `/proc/self/mem` and `/proc/self/map_files` on a shared mapping.
- Reopening through `/proc/self/fd`, also after unlinking the file.
- Punching holes, `O_TRUNC`, seals, `chmod`, `chown`, `utime`, hard links, renames and `mknod`.
- Setting redirects as `trusted.*` and `user.*` attributes, setting file capabilities, guessing the names of memory files, and opening by file handle.

These were found by reading, and were neither tried nor fixed:

- An overlay is charged for its files' sizes. Its image is not charged, nor is the rest of a segment from which it uses one file.
- One job can fill the cache's memory. Other jobs' files then go to the disk.
- A job whose requests the cluster delays also delays those who have joined its fetches.
- A read by id checks the token before it waits for quota, so a request that began in time could be answered more than 5 s after a revocation. This has since been fixed: the daemon checks the token again before it replies.
- Detaching an overlay removes the topmost mount at that place. If an administrator has mounted something over a job's overlay, the job can have that unmounted.

## What failed

- `crun` 1.8 refuses a machine with both versions of control groups, so the tests use `runc`, without privileges.
