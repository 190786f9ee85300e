# 146. Compressing neighbours together

## What holds today

Each content is compressed alone. [Entry 176](176-blob-groups.md) tells how this was built and why it was removed. This entry has the measurements of a prototype, and the first design.

## The problem

On real source, compressing neighbours together saves 25 to 37% of the payload. But half of all jobs name single files, and must not fetch much more than they lack. A regional cache has 0.09 s of CPU for each job.

## Measurements

A script cut files into *frames* in path order, without crossing a project, and compressed each with zstd. Every size includes each file's id and length. "Generated" is 27,682 files with 274 MB from the real-size benchmark.
"Crates" is 9,000 Rust files with 103 MB. Sizes are relative to today's, which are 79.1 MB and 22.8 MB.

| Encoding | Generated | Crates | MB/s of one core to compress |
|---|---|---|---|
| Frames of 64 KiB, level 7 | 0.88 | 0.89 | 73 to 82 |
| Frames of 256 KiB, level 7 | 0.80 | 0.81 | 82 |
| Frames of 1 MiB, level 7 | 0.72 | 0.75 | 80 to 88 |
| Frames of 1 MiB, level 1 | 0.91 | 0.94 | 440 to 475 |
| Each file alone, with a dictionary of 64 KiB for its project | 0.85 | 0.91 | |

Frames of 1 MiB also decompressed in about half the time: 585 ms against 1,097 ms for 600 MB of generated files, and 437 ms against 988 ms for the crates. The machine was busy, and Python's cost for each call favours frames.

The script then replayed the benchmark's jobs on the generated files, six jobs for each new machine. Each cell gives the bytes sent, over the bytes that the job would fetch today.

| Frames | A frame is sent | First job, folders | First job, graph | Later, folders | Later, graph | All | Bytes that a graph unpacks, over those it needs |
|---|---|---|---|---|---|---|---|
| 64 KiB | For any missing file | 0.88 | 1.03 | 0.82 | 1.01 | 0.94 | 1.15 |
| 64 KiB | If it is smaller than its missing files | 0.88 | 0.93 | 0.89 | 0.92 | 0.91 | |
| 256 KiB | For any missing file | 0.80 | 1.03 | 0.71 | 1.00 | 0.89 | 1.27 |
| 256 KiB | If it is smaller | 0.80 | 0.90 | 0.81 | 0.89 | 0.85 | |
| 1 MiB | For any missing file | 0.73 | 0.99 | 0.62 | 0.95 | 0.83 | 1.37 |
| **1 MiB** | **If it is smaller** | 0.73 | 0.88 | 0.72 | 0.86 | **0.80** | |

The replay had no lands, which would make frames gain less. These build graphs read 45 to 95% of a project. A sparser job would fetch many times what it lacks under the first rule, and never more than today under the second.

## What that rules out

- **Compressing for each response.** 18 MB are 63 MB of plain bytes. Level 1 would take 0.14 s to save 9%, and level 7 would take 0.8 s. Both come on top of decompressing.
- **Small frames.** They gain about a tenth.

A project's dictionary was only the first 2 KiB of 32 of its files, and still gained 9 to 15% for every kind of job. It keeps one object for each file, so it deserves a trial with trained dictionaries.
But it needs a second form of every object too, and a dictionary holds bytes of files that a purge must erase.

## The design

1. A frame is a run of one project's files in path order, of about 1 MiB. Its boundaries come from hashes of the names, so that an edit moves none. Its id is the hash of its members' ids.
2. The frame's owner among the regional caches builds it once, in the background, and again when a tenth of it has changed. Building the whole head takes about 375 s of CPU in each region (calculated).
3. The manifest names each file's frame. The node cache asks for a frame only if it is smaller than the missing members alone, and otherwise for single objects. Prewarming always takes frames.
4. A bundle stores the frame as it came, and the index points each member at it. Members are hashed at their first use, and one [tag](144-a-node-cache-that-holds-the-head.md#the-check-of-an-object) then covers the frame. A purge drops every frame that holds the content.

## Why it waits

It would save about a fifth of the contents' bytes. [Prewarming](145-prewarming.md) has already cut those to a size where a fifth is about 1 MB for each job, which is less than a manifest takes.
In return, regional caches would hold the head in two forms, which takes 72% more room, and manifests and both caches would need a second format.

It is worth building for machines that cannot prewarm, which fetch 170 MB for each job. It would also let 7 GiB hold the whole head, and halve the time that a warm job spends on decompressing.
