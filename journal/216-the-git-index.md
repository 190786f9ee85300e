# 216. The Git index: a new gateway starts at a recent commit

**Today** gateways keep the commits of `/trunk.git` on the replicas. A new gateway builds only the newest tree, and older ones on demand, and every gateway drops its old trees. [The design page](../docs/design/git-gateway.md#the-git-index) describes it.

## The problem

At 5 million lands, a new gateway of 0.1.0 took 929 s and 18.5 GiB before its first shallow clone. [186](186-a-new-git-gateway.md) lists five designs that fail, and sketches this one.

## Results

The trunk had 200,000 tiny files and 5 million lands of two files. One replica, one cache and the gateways ran on a machine of 32 cores with a load average of about 16, with their data in memory, at commit 791ff888.
The figures for 0.1.0 are from the earlier study, and are not alternate runs.

| | 0.1.0 | Now |
|---|---|---|
| An empty gateway starts and serves `git clone --depth 1` | 929 s | 3.2, 2.5 and 2.5 s |
| Its disk then | 18.5 GiB | 31 MiB |
| Then a shallow clone of a tag at land 500,000 | About 1 s | 3.4, 2.7 and 2.8 s |
| The first gateway, which derives every land | 929 s and 18.5 GiB | 848 s, of which 532 s beside the landing. In its last 316 s it had at most 1.5 GiB |
| Each replica's disk | | 660 MiB more, or 138 bytes a land |

The start gains the time, and the replacement of the database gains the first gateway's disk. A start still hashes every content at the head, which these tiny and reused contents hide. With 30 GB at the head it will take minutes, whatever the history.

## Choices

Only the chosen options were built. The other figures are calculated.

**Finding an old object by its id.** A partial clone asks for a blob or a tree by id alone, perhaps weeks after it fetched the commit.

| Option | Cost |
|---|---|
| Derive backward until the object appears | One unknown id would derive the whole history |
| A row on the replicas for each object | About 19 rows and 320 bytes for a land of five files. That doubles the state machine's writes, and passes the target of 2.5 KB a land |
| A list of fingerprints for each page | A search reads all of them, which is 450 MB at 5 million lands. Every fetch names unknown commits |
| **Chosen:** for each page, a row for each kind and first byte of an id | 6 bytes an object. A search reads one short row of each page, so 5,000 rows at 5 million lands |

A fingerprint has 40 bits, so about one search in 10,000 has a false match, which only wastes work. A search gives the oldest matches, so that no later land can hide an object behind crafted fingerprints.

**Reading old commits.** 186 expected every reader to return what it lacks and be repeated. That is quadratic for `--shallow-since`, and a forgotten caller would fail for good.
Instead a commit is fetched inside the blocking read, like a slow disk, and known lists are prefetched. Only trees are prepared explicitly, because they can take minutes.

**Bounding the disk.** 186 proposed to drop the whole database at a limit. That would stop a gateway for minutes at the real size, and derive every folder again.
So the trunk has its own database, and a successor gets a local copy of one tree while the old one still serves. The limit counts only newly derived trees. Otherwise a large clone would drop the very trees that it is building.
Its default equals the largest fetch, so a trunk that can be cloned whole keeps everything.

**A mismatch** does not tell whether the index or the gateway is wrong, so both start again. That can cost hours at the real size, but ids then never depend on who recorded first.

## What went wrong

With two databases, a content was at first fetched and hashed once for the trunk and again for its folder. An existing test noticed, because its blob store was away. Each database now borrows ids from the other.

A run of 150 s replaced the database 15 times, beside 338 rounds of pushes, old fetches, partial clones and new branches. None failed, and both gateways listed the same refs. The fault suite's trunks were not checked for reaching a full page.

## What to do next

1. Put the index into backups. After a restore, the first gateway reads every content again.
2. Bound the folders' database, for example by dropping the folders that nobody has fetched for a month.
3. A gateway that was down for weeks catches up land by land. It could start from the index instead, as it does once its folder is deleted.
