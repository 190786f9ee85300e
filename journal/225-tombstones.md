# A purge that takes nothing else with it

## What holds today

`purge` scans the history from a client, and the log accepts the tombstone only if that scan is still complete. Each land and save names the number of tombstones that its proposer knew.
A content's tombstone is permanent. A chunk's can be waived.

## The problem

The design on paper said that "the log checks tombstones". But the log sees only a file's content id. A large file shares chunks with its cleaned version, and a small file can equal a chunk.
Erasing all chunks destroys live files, and erasing none leaves the secret. Nothing counts references.

## The options

None of those that lost was built.

| Option | Verdict |
|---|---|
| Count references to chunks in the state | Every large land would pay, and old history would need a migration |
| Condemn the chunks, scan, and then confirm or cancel | Honest lands are refused for the whole scan, and a crash needs cleaning up |
| Look up each file of each land among the tombstones | It misses chunks, and slows every land after the first purge |
| Scan first, and let the log compare positions | Built. A purge is refused if any chunked file arrived after its scan, and then scans that remainder. A land that was under way is refused once, as retryable |

## What else the paper had missed

- Two purges at once would each spare a shared chunk for the other's file, and both would say `done`. So a purge also names the number of tombstones.
- An upload that was under way brings the bytes into the log again. Refusing it would leave write-behind retrying for ever. The state drops the object and counts the entry, and each replica erases its log again.
- The text of a `POLICY` file is in its changeset's header, so it cannot be purged.
- If manifests simply left the file out, `backout` and `pick` would take that for a deletion, and land it. The node cache therefore passes the omitted files along, and comparisons put them back.
- A regional cache of 0.1.0 confirms nothing. It is entered among the awaited nodes when its feed gets a tombstone.
- A node cache needs the tombstones before each checkout. A header carries their count, so no checkout gains a round trip.

## The race, tried

Each of 40 purges of a 1.4 MB file raced with a land or a save that shared its chunks, on three replicas of a debug build. The writer was refused as `purged` 36 times, and accepted 4 times.
The log refused 2 purges as outdated, and 2 lands were told to retry. All accepted files read back whole after the erasure, and `verify` passed.
The simulation and the fault suite make no purges yet.

## Waivers

At first a chunk's tombstone was permanent too. But people delete a file, purge it, and only then land a cleaned copy, which has most of the erased chunks.

| Option | Verdict |
|---|---|
| The administrator names the secret's text, and only its chunks go | A second secret would stay for good, with no file left to name it by |
| All chunks are free again once the purge is done | An attempt to land the purged file would store the secret again, and an old copy of the blob store would keep it |
| A chunk that returns gets another key | Every reader of the blob store would need the tombstones to find an object |
| A waiver for just the chunks that a new file names | Built |

A waiver names its tombstone, so the records form an observed-remove set. Their order never matters, a second purge covers the chunk again, and every path that carried tombstones carries waivers unchanged.
S3 cannot fence a deletion. So the chunk is stored only after every node has reported the waiver, which a replica does only after its deletions have ended.

## For the next engineer

- A command streams chunks before their list, so its first upload is dropped, and it must send the change again. `land`, `draft save` and the Git gateway do that by themselves, but `import git` does not.
- A replica that is paused in a deletion, removed, and resumed after a waiver could delete a returned chunk. So could a deletion that the store carries out very late, or another trunk's. Only the ten minutes of retention cover those.
- A writer can have chunks waived by naming them, and can land the secret in a changed file. Both were always so for small files.
