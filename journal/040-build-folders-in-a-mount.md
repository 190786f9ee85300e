# 40. Build folders in a mount

## What holds today

A build folder in a mount reaches the speed of the disk only after `trunkline bypass`, which needs root.
Without it, making many files is several times slower, and a real Rust build about a tenth slower. The goal of
disk speed with no manual step is missed.

## Background

**The goal** is disk speed in an ignored folder with no manual step. `bypass` reaches it, but needs root and a command.

## Where the time goes

`strace` of the daemon shows four round trips from the kernel for each file that is made. They are a request for the
folder's attributes, a lookup, the creation and a write. The kernel distrusts a folder's attributes after every change
in the folder. Removing a file takes two round trips. On this VM a round trip takes about 85 µs, and making a file on
the disk takes 38 µs. In a profile, the daemon spends 45% of its time going to sleep and waking the caller. So no design
that keeps even one round trip for each file comes near the disk's speed.

## The rivals

We built each option as a switch, or set it up by hand. Times are the median of three runs on a quiet 32-core VM, in
milliseconds. *Make* copies 4,000 files of 8 KB, either from inside the folder or by naming the folder from its parent.
The last column is a build of ripgrep 14.1.1 with its tests, in seconds.

| | Make, inside | From above | `stat` them | 500 MB | 10,000 × 4 KB | 4 × make at once | Remove | Build |
|---|---|---|---|---|---|---|---|---|
| Plain folder | 153 | 154 | 14 | 136 | 51 | 190 | 121 | 8.2 |
| Mount as it was | 1,787 | 1,859 | 346 | 485 | 915 | 2,067 | 1,046 | 8.7 |
| **Poll for 100 µs after each answer** | 1,036 | 1,031 | 112 | 470 | 381 | 1,809 | 659 | 8.7 |
| The same, yielding the core | 1,059 | 1,104 | 121 | 482 | 329 | 1,861 | 672 | |
| Pin the daemon to the caller's core | 1,696 | 1,697 | 307 | 456 | 878 | 2,276 | 940 | |
| Four threads | 1,422 | 1,426 | 195 | 472 | 579 | 2,959 | 949 | |
| No permission checks by the kernel | 1,532 | 1,479 | 318 | 455 | 876 | 1,588 | 662 | |
| Write-back cache | 1,872 | 1,914 | 31 | 398 | 122 | 2,255 | 1,202 | |
| Bind mount (`bypass`); root | 150 | 152 | 15 | 133 | 60 | 182 | 118 | 8.3 |
| Bind mount that could be lifted; root | 151 | 786 | 445 | 139 | 46 | 199 | 119 | 8.8 |
| overlayfs on top of the mount; root | 310 | 322 | 18 | 144 | 53 | 406 | 145 | 8.4 |

- **We chose polling**, because it changes no behaviour and needs no root. We had rejected it once for burning a core.
  But on a quiet machine the daemon's CPU rose by only about a fifth, since sleeping costs CPU too. Our polling backs
  off when a poll finds nothing. On a busy machine the result of one trial was mixed. Making files took 889 ms with
  polling against 1,547 ms without, removing them took 1,225 ms against 842 ms, and the daemon used 60% more CPU.
- We expected **pinning** to win, since the same work took 439 ms on a single core. Presumably the kernel just wakes the
  caller on another core.
- **The write-back cache** does not help with small files. It also lets `pull` replace a file whose edit is still in the
  kernel (reasoned, not shown).
- **An automatic bind mount** makes `rm -r target` and `mv target x` fail, since the kernel refuses to remove or move a
  mount point before it asks us. Our only earlier notice is a lookup, and only if the name is never cached. The daemon
  can then read the caller's system call in `/proc`, and lift the bind mount. The table's row shows what that costs,
  without the lifting itself. Every path through the folder always costs a round trip, where a cached `stat` costs none.
  Also, `rename` or `link` into or out of the folder fails with `EXDEV`. That is a bad trade for the 6 to 11% that a
  real build loses.
- **A symlink to a folder elsewhere** needs no root, and is as fast as the disk. But `cd build; cmake ..` then leads out
  of the working copy, and the ignore rule `build/` no longer matches. Not built.
- **overlayfs on top of the mount** is the most promising option. It costs twice as much as the disk, works for every
  folder, and turns no folder into a mount point. But changing an overlay's lower layer is undefined, and `pull` does
  just that. It would also be a second kind of mount, which only root could use.
- We did not build two others. **Passthrough** needs root, and saves only reads and writes. It also needs an answer to
  every `open`, which [the second read](020-fuse-mount.md) cannot afford. **FUSE over io_uring** is off in this kernel
  (`enable_uring`), and `fuser` refuses it.

So the goal is missed for work that does nothing but make files. It is nearly met for a real build, whose time goes to
the compiler. The report (`b393457:reports/working-copy.md`) has the figures for the committed code.
