# A purge that takes nothing else with it

## What holds today

`purge` scans the history from a client, and the log accepts the tombstone only if that scan is still complete. Each land and save names the number of tombstones that its proposer knew.
Tombstones are permanent, for chunks too.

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

## For the next engineer

**A cleaned copy of a deleted large file can never land after the purge,** because it shares erased chunks. Chunks that repeat one byte are spared for that reason.
Reviving a chunk is unsafe as things are: S3 cannot fence a deletion, so a paused replica could delete the revived copy. A revived chunk would need a key of its own.
A cheaper way is to let the administrator name the secret's text, and erase only the chunks that hold it.
