# 176. Blob groups were built, and removed

## What holds today

Each content is still compressed alone. The commit b1c9d91c built the other design, with its tests, and 0845186b removed it.

## The problem

[Entry 146](146-compressing-neighbours-together.md) expected that compressing neighbours together would save a fifth of a new machine's bytes, and half of its time for decompressing.

## The formats

Each row has 143 MB of files at zstd level 7. Sizes are relative to single files, and include ids and dictionaries. The times are the least of five passes on a busy machine.

| Format | Generated | Rust crates | Decompressing 600 MB of generated files |
|---|---|---|---|
| Each file alone | 1 | 1 | 460 ms |
| Groups of 256 KiB | 0.79 | 0.78 | 301 ms |
| Groups of 1 MiB | 0.74 | 0.71 | 301 ms |
| A trained dictionary of 64 KiB for each 4 MiB | 0.84 | 0.77 | 509 ms |
| One of 256 KiB for each 16 MiB | 0.82 | 0.72 | 509 ms |

I had guessed that a dictionary's ready tables would make decompressing faster. They did not, so I chose groups, of 512 KiB on average.

## What was built

Each regional cache cut the most popular files into groups in path order, in a quarter of its memory. A large download asked one cache for the groups that were smaller than their wanted members, and the owners for the rest.
Manifests did not change. A group stood in for each member's packed form, bundles stored it once, and every member was still hashed.

## What it gained

These are from [the runs on separate machines](175-halyard-on-separate-machines.md), seven minutes after the caches had started. The lone jobs without groups were plain checkouts, which never asked for any.

| | With groups | Without |
|---|---|---|
| Contents for each job of `single-use` | 170.8 MB | 171.0 MB |
| Four lone jobs of folders, afterwards | 225, 60, 57 and 24 MB | 241, 62, 59 and 28 MB |
| One lone build graph | 344 MB | 350 MB |
| The node cache's CPU for each job of `halyard` | 2.72 s | 2.69 s |

Building took a whole core of each cache, also during the bursts. The last finished pass held only 125 MB of groups, and the next pass was still running. It had probably taken its ranking from the benchmark's warm-up, which reads the unpopular files first.
So these runs do not show the steady state, which may be nearer to a fifth. But a fast path must show a tenth, and [peers](177-peers.md) take four fifths of these bytes off the caches.

## If somebody tries again

Build the most popular groups first, fetch the next group's members while one is compressed, and pause during a burst. Measure what a sparse job pays for decompressing whole groups.
