# 44. A hundred jobs at once on one machine

## What holds today

The special paths that this page chose have been removed: plain files for many simultaneous jobs on tmpfs,
writing files early, and the companion threads. They helped only on tmpfs with 16 cores or more, and made a
job's checkout method depend on other jobs. The finding still holds that all overlays on a machine share one
kernel lock.

Without those paths, 100 cold checkouts on tmpfs have a p99 of 1.8 to 2.2 s at commit 4d50511. That is 1.9 to 2.4 times
as fast as `svn export`, so the target of four times is missed. Commit 914f062 still had the paths, and reached 2.7 to
3.3 times in alternating runs on the same machine. Other changes lie between the two commits, so the removal may not
explain the whole loss. The report (`b393457:reports/peers.md`) has every run.

## The problem

The target is a p99 four times better than Git's or Subversion's, for 100 cold checkouts at once through one node cache.
`svn export` takes 3.1 s, so the target is 0.78 s. Trunkline took 1.3 to 2.2 s. After the work below it is 3.4 to 4.5
times better than Subversion, so the target is still missed (`b393457:reports/peers.md`).

## The first comparison was not fair

The first comparison had these flaws:

- It drew different jobs for each system.
- It warmed our caches, but not those of `svnserve`.
- It checked only one working copy in ten, and no landed content.
- Its node caches were on tmpfs, where no overlay can be mounted, so it never measured the default checkout method.
- It had only a fifth of the files, which favours a shared cache.

On a busy machine it showed Trunkline as 2.2 to 6.0 times faster. All of those flaws are fixed in
`tools/bench/scripts/peers.py`.

## Where the time went

These figures are from 32 cores of a busy machine, at full size.

We expected the time to go to the daemon's locks or to the mount calls. Neither showed in the profile. The daemon took 5
to 6 s of CPU in all, the servers 1.2 s, and the jobs' readers and commands 15 to 19 s. **A third of all samples were
readers spinning on a lock** beneath `iget5_locked`. The kernel has a single `inode_hash_lock`. Every first lookup of a
file takes that lock twice, once in the overlay and once in EROFS. Jobs share the images' inodes, but each overlay needs
inodes of its own, which here came to 400,000 and more. Even on 10 quiet cores, 4 cores were spinning towards the end.

| Tried | p99, ms | Kept |
|---|---|---|
| As it was | 1,425; 1,403; 1,434; 1,367 | |
| 16 runtime threads in the daemon instead of 4, run alternately with the row above. The daemon had used 3 of 10 cores for its first 0.1 s | 1,261; 1,477; 1,233; 1,215 | Yes: one thread for every two cores, from 4 to 16 threads |
| No readers, to see the daemon alone | 801; 610 | |
| Plain writes to tmpfs, which cost the daemon 15 s of CPU | 1,845; 1,604 | Not as the default |

**A wrong guess.** We expected the overlay to stay ahead on a quiet machine. There, plain writes took 1,147 to 1,219 ms,
and the overlay took 1,324, 1,875 and 2,157 ms. The overlay grew worse with each run, and plain writes did not. The
files of earlier runs were kept, so their cached inodes may have lengthened the hash chains that the kernel walks under
that lock. A later test confirmed that. Even without the time for reading, the p99 was about 1 s, probably because the
early jobs' readers take the cores.

## The lock

The second round of trials ran the same 100 jobs against Trunkline alone, on 32 Xeon cores. Each repetition drew new
jobs, and the daemon recorded a timeline. `tools/bench/scripts/peers.py --peers --writers --connections` is the same
test without the timeline.

These VMs boot with 524,288 buckets in the kernel's inode hash table, and the kernel walks a bucket's chain under the
lock. With 0.8 million inodes cached, overlays took 1,172 and 1,352 ms. After we had filled the table to 2.1 million
inodes, they took 2,108 and 1,669 ms. Once the table was emptied again, they took 1,159 ms. Plain files on tmpfs are not
in that table, and took 780 to 784 ms throughout. So an overlay's speed depends on what else the machine has opened.

| Tried against the lock, on 16 cores of a busy machine | p99, ms | Kept |
|---|---|---|
| Overlays | 1,729; 1,363; 1,447 | On disks |
| The daemon looks all files up, 4 jobs at a time, so that no reader spins | 1,654; 1,662; 1,613 | No |
| The same, 8 at a time | 1,429; 1,363; 1,470 | No: it saves an eighth of the CPU, but no time |
| 16 overlays, and plain files for the other jobs | 1,197; 1,069; 1,266 | On tmpfs |
| Plain files on ext4, one run; overlays there took 1,563 | 6,616 | No |

So the checkout method `auto` avoids the lock where it can. It writes plain files if the folder is on tmpfs, the machine
has 16 cores and ample memory, and more than 16 jobs run at once. Giving an overlay to the first 0, 16 or 32 jobs made
no clear difference. We chose 16, so that nothing changes when only a few jobs run at once. The price is 50 MB of memory
for each job, which cannot be evicted.

## The daemon's own pipeline

- **The first job took 0.25 to 0.3 s**, with a quarter of the cores busy. We suspected the regional cache, but it had
  sent all manifests after 75 ms. Each job *claims* the objects that it needs in the node cache's index, which takes
  1 ms. A hundred claims were waiting for that index on the runtime's threads, so no thread read the first answers. An
  async lock fixed that. But each hand-over of the lock then waited for a core, and the last claim finished after 0.5 s.
  Claims now queue for one thread.
- **The bytes for plain files were read back and hashed a second time**, by up to 800 threads. Now the thread that has
  verified a segment writes its files for up to eight waiting jobs. On 16 cores that cut the daemon's CPU from 12.2 to
  10.2 s. It also cut a single plain job from between 95 and 105 ms to between 71 and 88 ms. On 2 cores it saves a tenth
  of the daemon's CPU. On ext4 (`b21392e`) it gained nothing on 2 cores, and took three times the CPU on 16 cores. So it
  is used only on tmpfs.
- **The process's table of file descriptors** has a single lock too, which took 1.9 s in a profile. Files are now
  created by *companion threads*, which have descriptor tables of their own. Starting a new thread for each segment was
  a third slower than using no such threads.
- **Bundles** (the node cache's compressed copies) are not written while requests queue for memory. What so many
  simultaneous jobs fetched must therefore be fetched again after a restart.

| Alternating runs on the quiet machine | p99, ms | CPU in s: daemon; jobs |
|---|---|---|
| `3c4629b`: all overlays | 1,144; 1,433; 1,130; 1,255; 1,316 | 6.2; 25.6 |
| With `b21392e`'s change: plain files for many simultaneous jobs, written early | 818; 866; 832; 812; 810 | 13.6; 6.5 |
| **`cd2d08e` (chosen),** which has [cheaper network traffic](048-what-a-job-costs-the-regional-caches.md) too | **789; 743; 780; 733; 796** | 12.4; 6.8 |
| The same, always writing bundles | 820; 796; 821; 814; 915 | 12.4; 6.8 |
| The same, without companion threads | 822; 776; 794; 765; 777 | 12.6; 6.7 |

In noisier trials, the companion threads had seemed to save 50 ms and over 1 s of CPU. Here they save about 20 ms, which
is little for a line of `unsafe`. They are the first thing to remove if they get in the way. At `b21392e`, default jobs
on two cores did not change beyond the noise, whether alone or four at once. A small burst on one machine (40,000 files,
scale 0.01) had a p99 of 73, 78 and 72 ms before, and 67, 75 and 62 ms after. Other changes came in between.

**These tries gave no gain.** Most were measured while the machine did other work.

- Four connections to each regional cache.
- A lower priority for decompressing, or a higher one for claims.
- Using 48 threads, or pinning the threads.
- Allowing 640 or 768 MiB in flight.
- A tmpfs of our own with large pages.
- Skipping the lookup for files that lie in order.
- Huge pages in the daemon's heap, which delayed its start by 0.1 s.

The benchmarks' reader no longer gets huge pages (`db87de5`). They cost a job 0.3 ms, and up to 9 ms on fresh memory.
That is a change to the harness, for all systems alike, and not a gain of Trunkline's. Both the old and the new code in
the table above have it.

## What is left

The jobs now cost 20 s of CPU, and keep about 27 of 32 cores busy after the first 0.15 s. In a profile, creating 400,000
files on tmpfs took about 7 s, reading them 4 s, and decompressing and hashing 2.5 s. The next most contended locks are
those of the kernel's page allocator and page lists. The first 0.08 s go to starting 100 commands and a daemon.

To be four times better with room to spare, jobs would have to share inodes as well as pages. Read-only bind mounts of
one image would do that, but a job's folder must be writable. Overlays might reach the target on a kernel that keeps
their inodes out of the single table. They already have all 100 jobs checked out after 0.7 to 0.8 s, even while the
early readers spin. Overlayfs leaves a file out of the table if the file claims to have two links. But `gzip` and `tar`
treat such files differently, so we did not try that.

Node caches do not know of each other, so a hundred of them on one host still contend for the lock. So do checkouts into
folders on a disk. A fleet of 2-core machines, each with its own kernel, does not.
