# 78. Landing 30,000 files from a working copy

## What holds today

- `land` reads and verifies its contents on eight threads while it uploads them. Afterwards it removes its local copies on eight threads.
- A large `commit` writes each content to a file that has no name yet, and then links it into place.
- If the trunk refuses a land as invalid after an upload, `land` uploads and sends it once more.

## The problem

The benchmark packs and uploads files in one step. A person runs `commit`, which stores each content in a file of its own, and then `land`, which read those files on one thread. Nobody had timed that.

## Measurements

We appended a line to each of 30,000 generated files, about 300 MB, and ran both commands, three times in a row. The working copy was on ext4, and three replicas and a cache ran on the same machine with their data in memory.
The machine was shared and busy, so the times are rough.

| | `commit` | `land` |
|---|---|---|
| Commit 594836e | 3.1, 2.7 and 3.0 s | 9.4, 5.7 and 9.9 s |
| Reading and removing on several threads | 2.5, 2.6 and 2.7 s | 3.7, 4.2 and 3.2 s |

In one traced run before we removed on several threads, `land` spent 13 of 22 s removing its local contents, after the land had been acknowledged. CI does not wait for that part, but the person does.

`commit` spent over a third of its CPU time in `rename`, mostly waiting for the lock that Linux takes for any rename between two folders. A test program wrote 30,000 small files on eight threads, twice for each way:

| Way | Time |
|---|---|
| Create in one folder, and rename into another | 1.7 and 2.0 s |
| Create in a folder for each thread, and rename | 1.1 and 1.1 s |
| `O_TMPFILE`, and `linkat` | 0.8 and 0.7 s |

With `O_TMPFILE`, `commit` took 4.6, 3.1 and 2.6 s, alternately with 6.2, 5.5 and 9.8 s for the old code, at a time when the machine was much busier.
A small commit still renames, because it syncs each file, and a file system need not make a later link durable with the folder alone. So does any commit on a file system without `O_TMPFILE`.

The two commands together are still slower than the benchmark's land, which takes 2.2 s from another region. One file for all of a commit's contents would remove most of the difference, but changes the working copy's format.

## An upload that expires just before its land

A client leaves out the contents that the replicas hold from an earlier upload. That upload can expire before the land arrives, which makes the land invalid. A new field in the error would tell this case apart, but old servers would not send it.
So `land` tries once more after any refusal as invalid, if it had uploaded. A land that is truly invalid costs one more round of questions, and sends no content again.

## Large lands under faults

The end-to-end test `large_lands` kills the leader, a follower and a cache in the middle of three uploads, and empties the victim's disk each time. The blob store is unwritable throughout. The test then empties every replica in turn and both caches,
and compares every byte. It passed at its first run, so it found no bug. It has no small lands beside the large ones.
