# A hundred jobs at once on one machine

## Problem

The target is a p99 four times better than Git's or Subversion's, for 100 cold checkouts at once through one node cache. `svn export`
takes 3.1 s, so that means 0.78 s. We take 1.3 to 2.2 s: [missed](../reports/peers.md).

## The first comparison was not fair

It drew other jobs for each system, warmed our caches and not `svnserve`'s, and checked one working copy in ten and no landed content. Its node
caches were on tmpfs, where no overlay can be mounted, so it never measured the default. It also had a fifth of the files, which
flatters a shared cache. On a busy machine it gave 2.2 to 6.0 times. All of that is fixed in `benchmarks/peers.py`.

## Where the time goes

These figures are from 32 cores of a busy machine, at full size.

We expected the daemon's locks or the mount calls. Neither showed in the profile. The daemon took 5 to 6 s of CPU in all, the servers 1.2 s,
and the readers and commands 15 to 19 s. **A third of all samples were readers spinning on a lock** beneath `iget5_locked`: the kernel has one
`inode_hash_lock`, and every first lookup takes it twice, in the overlay and again in EROFS. Jobs share the images' inodes, but each overlay
needs its own, 400,000 and more here. Even on 10 quiet cores, 4 were spinning towards the end.

| Tried | p99, ms | Kept |
|---|---|---|
| As it was | 1,425; 1,403; 1,434; 1,367 | |
| 16 runtime threads in the daemon in place of 4, by turns with that. It had used 3 of 10 cores for its first 0.1 s | 1,261; 1,477; 1,233; 1,215 | Yes: half the cores, from 4 to 16 |
| No readers, to see the daemon alone | 801; 610 | |
| Plain writes to tmpfs, which cost the daemon 15 s of CPU | 1,845; 1,604 | Not as the default |

**A wrong guess:** that the overlay would stay ahead on a quiet machine. There plain writes took 1,147 to 1,219 ms, and the overlay 1,324, 1,875
and 2,157. It grew worse with each run and plain did not. Earlier runs' files were kept, so their cached inodes may have lengthened the chains that are
walked under that lock; this was not tested. Even without reading, the p99 was about 1 s, probably because the early jobs' readers take the cores.

## What would remove it

Not built. Overlayfs does not hash the inode of a file that claims two links, but tools such as `gzip` and `tar` treat those files differently.
`auto` could write plain files when very many jobs start on tmpfs, for about 2.6 times. Four times needs jobs to share inodes, as read-only bind
mounts of one image would, and a job's folder must be writable; or a kernel whose overlayfs looks inodes up without that lock.
A fleet of 2-core machines, each with its own kernel, does not meet this limit.
