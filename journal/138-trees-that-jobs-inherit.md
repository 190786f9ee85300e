# 138. Trees in memory that later jobs inherit

## What holds today

[Spare parts](203-spare-parts.md) have since replaced the idle trees, and changed how files move and are evicted.

- An overlay's lower layer is an ordinary tree of the job's own files in the node cache's tmpfs. The tree is unpacked straight from bundles and from the network, with no copy in a segment.
- Once the kernel has freed the overlay, the tree is idle. A new tree renames whole folders and single files out of all idle trees, and gives them its own time.
- The EROFS image of [decision 67](067-one-copy-of-each-file.md) remains only for a job whose tree does not fit in memory. Its [preloader](080-the-preloaders-pauses.md) and the delayed unmount are gone.
- **The target of 70% of release 0.1.0's CPU time is met only for folders at 95% held.** [Decision 139](139-the-kernels-table-of-inodes.md) has the results on a busy host.

## The problem

A job of 60,000 files cost 2.2 to 4.1 s of CPU time on a quiet machine, and reading its files takes 0.44 s. Each job made and freed two inodes for each file, one of the overlay and one of EROFS, and copied each small file's pages.

## The options

Only the last was built in the product. Earlier prototypes and the kernel's source ruled out the others.

| Option | Why not |
|---|---|
| A link count of 2 in the image, or a tree of hard links | `gzip` refuses such files. Real links also move the ctimes that other jobs see |
| A tmpfs of the job's own, with no overlay | The job's writes do not reach the disk |
| One lasting overlay | A leftover process reaches the next job, and each departing name of a build graph costs a whiteout |
| Empty files that redirect to a pool | Two inodes for each missing file. The prototype was slower than 0.1.0 on an empty machine |
| One tmpfs for each tree, updated in place | It needs no janitor, but can inherit from only one job, and deletes on the critical path |
| **One tmpfs, and moving files between trees** | Chosen. Each file has one link and one owner. No job can write to a tree, so nothing is checked when it is handed on |

## Results

`job-cost` ran on 400,000 files and 4 cores, alternately with 0.1.0, while other programs kept the host at a load of 100 to 185. The figures are `processes_s` of three runs, in seconds. The new code also has the new bundles, whose share we did not separate.

| Job, share held | 0.1.0 | Trees | Ratio of the medians |
|---|---|---|---|
| Folders, 95% | 2.94, 2.97, 2.86 | 2.24, 1.86, 1.87 | 64% |
| Folders, 65% | 3.78, 3.20, 3.49 | 2.94, 2.76, 2.63 | 79% |
| Folders, none | 4.70, 4.89, 4.67 | 4.89, 4.27, 4.13 | 91% |
| Graphs, 95% | 2.87, 2.23, 3.45 | 2.31, 1.91, 2.19 | 76% |
| Graphs, 65% | 3.31, 3.56, 3.64 | 2.64, 2.82, 3.32 | 79% |
| Graphs, none | 5.81, 4.32, 5.01 | 4.13, 4.63, 4.21 | 84% |

The busy host stops 0.1.0's preloader, which lowers its figures. `job-cost` favours trees in another way: the held files come from one earlier job and are still idle in memory, and nothing is evicted. Removing a tree costs about 0.7 s.
On a quiet machine 0.1.0 took 2.2 to 2.5 s, 2.7 to 3.1 s and 3.7 to 4.1 s. The new code's three runs there gave no result within the 60 s that our script allowed, probably because that limit was too tight. A later run on a busy machine took 92 s, with no wrong answer.

## The roofline

Reading through any new overlay costs about 1.1 s: 0.44 s for the files, and 0.66 s for the overlay's inodes. A warm job is at 1.9 s. A job that lacks all files adds about 0.5 s for zstd, 0.3 s for BLAKE3, 0.15 s for the network and 0.7 s for making
and filling tmpfs files, so its floor is 2.75 s, and it is at 4.2 s. Half of 0.1.0's time is therefore out of reach with an overlay and today's encoding.

## The price

- Running jobs no longer share pages. Each takes about 750 MB that the kernel cannot reclaim.
- Idle trees take up to half of the memory limit, and at most as much as the capacity, in addition to the bundles.
- There are two kinds of lower layer, because a full memory must not change the method.

## What to do next

1. Measure the standard burst, `halyard`, `single-use` and `asset`. None has run with trees.
2. Keep segments only on the disk. That removes the data-only layer, the redirects and most of `memory.rs`. Let plain checkouts use `deliver`, which saves their second hash.
3. Copy a file from a running job's tree instead of unpacking it again.
4. Stop sending the listing to the command. That costs the command 0.05 to 0.11 s, so we left it.
5. Kernels before 6.16. A tree needs nothing newer than 5.15, but the mounting code does: it passes detached mounts as descriptors. The tmpfs would have to be attached in a private mount namespace. No older kernel was booted.
