# A purge harmed others, or left a copy

These were found before any release had `purge`.

| How it showed | Why | Fix |
|---|---|---|
| With 30 MiB free and 126 MiB of contents on three replicas, a purge filled the disk again and again, and lands got 503. After room was made, the purge was still not done 90 s later | The database writes every live content again. A failed write leaves a partial file, and the erasure waited for that file to go | Check the free space first, and reopen the database after a failed write |
| An old disk that caught up and then crashed kept its log files (found by reading) | The replica took its own report for proof, but that report is replicated, and so reaches any copy of the disk | A note beside the database, which only a finished erasure writes. Erasing at every start was rejected: after one purge, each restart would cut the log and rewrite up to 8 GiB |
| A purge deleted objects that another cluster of the same blob store needed | Its scan knows only one history | [Every trunk must agree](../226-erasing-every-tier.md#a-blob-store-with-two-trunks) |
| The cleaned copy of a deleted and purged large file could never land | Chunks had permanent tombstones | [Waivers](../225-tombstones.md#waivers) |
| `draft diff` printed the secret after the status said `done` | It reads through the node cache, but asked it for no manifest, so the node cache had not heard of the purge | It asks for an empty manifest first |
| The rebase of a draft whose base was purged said that the draft had the purged content | The merge passed on the error of its read | It is a conflict, as in `pull` |
| `refuse_content` missed `a\nb` in a file with CRLF, and everything in UTF-16 without a byte-order mark | It guessed the encoding from the mark | Search the bytes as they are, and again without CR and NUL |

## Tried, and sound

The secret could not be read through 30 HTTP and web routes, eight commands on warm node caches, the three checkout methods, `--reuse`, the shared socket, peers, an export, a backup or Git.
A wiped gateway over 1,153 lands gave the same commit ids. Nine kills of all replicas within half a second of a purge lost none of 363 concurrent lands.
A node cache of release 0.1.0 that holds the content goes on serving it, and so does the kernel for a mount that has read it.

`move_to_new_file` syncs one batch with everything before it deletes a file, and deletes the oldest first. The rewrite of the database adds only equal rows. Reading them found no loss at a power cut, but no power was cut.
