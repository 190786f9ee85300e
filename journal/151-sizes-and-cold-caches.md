# 151. A regional cache's default sizes, and sparing a cold cache

## What holds today

A cache has 4 GiB of memory and 32 GiB of disk by default. While a cache with `warm = true` fetches its share, clients ask its standbys.

## The sizes

These figures are computed for 3 million files, whose compressed head has about 9 GB.

| Part | Needs | Before | Now |
|---|---|---|---|
| Decoded trees | About 400 MB, and more for old trunk numbers | 384 MiB | 768 MiB |
| Contents in memory, with ten caches in a region | 1.85 GB | 1.5 GiB | 2.75 GiB |
| Pieces of manifests | 140 MB for the whole head | | 256 MiB |
| Disk, with two caches in a region | 9 GB, and 0.6 GB a day | 4 GiB, of which padding took half | 32 GiB |

We did not derive the defaults from the machine's memory and disk, because `trunkline up` runs several nodes on one machine. Both sizes are limits that a small repository never reaches.

## A cold cache

Every job needs objects from every cache of its region, and a cache that is filling serves a tenth as many objects for its CPU. One cold cache therefore slowed every job, although other caches held a copy of everything that it owned.

| Option | Verdict |
|---|---|
| The cold cache borrows from its standbys | It did, from their memory, and now also from their disks. Every byte still passes through the cold cache, which must verify it |
| The cold cache refuses, and the client asks the next in rank | Every fetch pays a failed request and a pause, and a region that is all cold needs an exception |
| **Clients leave the cold cache out** | Kept. Rendezvous hashing then sends each of its keys to that key's standby |

Each cache asks its peers once a second whether they are warming up, and lists those in its status. Clients already read that status every 10 s. If more than half of a region is warming up, clients use all caches, since the rest could not carry the load.

The test `jobs_ask_the_standby_of_a_cache_that_is_warming_up` shows that a job sends no requests for contents to the cold cache. The effect on a burst's latency was not measured.

## Left to do

- A cache without `warm = true` has no moment at which it becomes warm, so clients do not avoid it.
- A client learns of a restarted cache up to 11 s late, and still asks its preferred cache for manifests while that cache loads its trees.
