# 230. Searching any revision

## What holds today

A search node keeps a copy of the trunk's text and an index of it, at up to 1,024 recent trunk numbers. A search takes the nearest of those, asks a regional cache what differs at its revision,
and runs ripgrep's crates on the index's candidates and on the differing files. No index is the case in which every file differs, so there is one path through the code.
[Entry 231](231-trigrams-and-word-filters.md) has the index's contents, and [Performance](../docs/reference/performance.md#search) the figures.

## The problem

Nobody has a full checkout. `rg` in a mount fetches 30 GB, and even with all files in memory it needs about 8 s on four cores.

## The choices

Only the chosen designs were built. The other column is reasoning.

| Chosen | Instead of | Why |
|---|---|---|
| The node keeps its own copy of the text, 28% of its size | Fetching each candidate | Fetches at low priority stall during a burst, and other fetches take from jobs |
| The first search starts the index | Indexing from the start | Three million files cost the node 670 CPU-seconds, 6 GB of memory and 14 GB of disk, and an empty regional cache 370 CPU-seconds. An unused node takes 30 MB, and makes four small calls a second |
| Replaced files stay for 50,000 lands | One recent snapshot | Most searches come from working copies, whose bases are old. A number 1,000 lands before the index took 2.4 s at first and 0.17 s again, against 0.03 s near a snapshot |
| Immutable segments in path order | One `tantivy` index with deletions | Candidates come in the order of the answer, so a cursor is a path, and a folder skips whole segments. A purge rewrites one segment |
| The index is read into memory, under one checksum | Mapping its files | `tantivy` compares no checksum while it searches, so damage would hide matches |
| Each search has its own threads, at the lowest priority | A shared pool | One costly pattern would hold the pool |
| Other nodes read the search nodes' URLs from a file, for each search | A key in `node.toml` | `up` can then add the node to a cluster of 0.1.0 without restarting a cache or rewriting a configuration that somebody has edited |
| The node polls the head and the revocations | Following the feed | It needs no single land |

## What failed, and what I had wrong

- **A time limit between reads does not bound a search.** `a[ab]{300}[^ab]` on one line of 8 MB ran into the request's timeout of 60 s, and kept its thread. Each 16 KiB of a long line is now matched alone as it is read, with the time checked in between. That doubles the matching of such lines.
- **ripgrep has no single answer for a file whose first NUL comes after 64 KiB.** It searches the buffers before that byte, and its buffer stays large once an earlier file had a long line. We give the answer of a fresh buffer.
- **Exit code 1 means "no match",** so `grep` reports failures with 2, unlike our other commands.
- The command took 21 ms where HTTP took 4 ms. Of the difference, 13 ms is what `trunkline head` takes too. The search also opened a second connection, and now uses the first.

## Fifty agents beside a burst

The target is that they raise a burst's p99 by at most a tenth. **The only pair of runs so far misses it.** It had 400,000 files and a burst of ten jobs on two cores, so its p99 is one job.
All servers, the search node and the agents shared two other cores of a busy machine. The agents search for common identifiers too.

| | No agents | 50 agents |
|---|---|---|
| The burst's p50 and p99 | 413 ms and 2,038 ms | 553 ms and 2,339 ms |
| Lands, p50 and p99 | 8 ms and 39 ms | 14 ms and 54 ms |
| The regional cache's CPU time for each job | 0.60 s | 1.04 s |
| Searches | | 25 a second, with a p50 of 1 s |

Searches thus cost the regional cache something. It confirms the head, lists the differences and encodes the hits, and none of that has a low priority. I did not measure which part dominates.

## What to do next

- Repeat that pair at full size, with the search node on cores of its own. If it still misses, let the search node work out the differences from the feed, and encode the JSON itself.
- Check whether the indexer keeps up while searches fill the node's cores. Its threads have the same priority as theirs.
- Index some numbers from before the index's start. Today a search there fetches all that differs.
- Go on with updates while a large merge or the first build runs, and resume a first build after a restart.
- Give the first build a minimum share of a regional cache that is never idle. It gets one object a second for each of its requests while jobs wait.
- A cache that fills from another region asks that region as a client, so that region does keep what an index is built from.
- Add a fault run with searches, and show search nodes on the web view's cluster page, which lacks Git gateways too.
