# 48. What a job costs the regional caches, and hot objects

## What holds today

An ordinary job costs the regional caches about 11.5 ms of CPU. A node cache always asks an object's owner, so
one hot object is not spread over a region's caches.

With 35 CI machines for each cache, the cache's network fills before its CPU does. [A later decision](070-serving-a-congested-link-in-order.md) covers that case.

## The problem

At full size, at most 120 cache cores serve 1,000 jobs a second. On the fleet of 95 machines, the median job took
194 ms. A cache answered a manifest in 5 ms on average, and began to send objects after 0.4 ms. Bursts of 100 jobs a
second added 2 to 2.5 cores of load. So the caches are a small part of a job's time, and are far from saturated.
Profiles of `run burst` and `run fanout` on one machine showed mostly the cost of lands, and no single item above 10%.

To see the cost of the jobs alone, we wrote `crates/client/client/examples/job_traffic.rs`. It sends the requests that
the burst's jobs send, and touches no file. It ran on 8 cores against two caches of 4 cores, over loopback with TLS, on
a **busy** machine. The report (`b393457:reports/job-machine.md`) has alternating runs.

| Found | Change | Measured |
|---|---|---|
| **Every TLS handshake used P-384.** This version of rustls puts that curve first for `ring`, though `ring` is slow at it. It took a tenth of all CPU, at both ends, for a job on an empty machine | Prefer X25519, and AES-128 | With all the changes, such a job's CPU fell from 26.5 to 21.3 ms on the caches, and from 20.1 to 17.5 ms on the machine |
| The client read its socket 4 KiB at a time, in 490 calls for each job | Read 128 KiB at a time | Together with the new cipher: from 8.4 to 8.0 ms, and from 9.0 to 8.3 ms |
| A scattered job's manifest took 19 ms. Two fifths of the caches' CPU went into finding tree nodes and names, probably waiting for memory | A leaf is scanned in order, not by binary search | From 17.8 to 14.2 ms |
| | Long lists of paths are looked up on up to four cores | Down to 8.4 ms. The p99 fell from 27 to 14 ms |
| Listing a folder copied each entry to a stack, as comparing two folders does | A new folder is walked in place | From 5.3 to 4.7 ms, and from 4.9 to 4.6 ms |

Those are single runs. In three alternating runs, the gain for an empty machine shrank to between nothing and a tenth.
Only the gain for scattered jobs was clear. An ordinary job still costs the caches about 11.5 ms, as before. That goes
to copying (18%), the cipher (7%), lookups (12%), and the kernel.

We tried and dropped huge pages for the cache's heap (`thp:always`). One run gave 10.8 ms against 12.1 ms. But only 78
of 636 MB had become huge pages, and the unchanged code ranged from 10.0 to 12.1 ms. Also, the allocator takes that
setting only for the whole binary, whose start it would slow.

**The larger socket reads were probably a mistake.** One run with them had a p99 of 136 ms, so we ran the old and the
new client alternately against the same caches. We counted all runs of jobs that check out folders, with loopback's MTU
of 64 KiB. The new client had a p99 of 136 to 161 ms in 4 of 17 runs. The old client did so in none of 17 runs, and its
p99 was 36 ms at most. With an MTU of 1,500 bytes, the new client had no such run in 11. In the last 11 pairs of runs
its median was no better either: 10.2 against 9.4 ms. `ss` showed senders that had been busy for over 200 ms, so the
wait seems to be in TCP, which here used BBR. The reads are the only change that TCP can notice, but we did not try them
alone.

**So we reverted the larger reads.** Nothing was timed after that. Every report at commit 3d72733 or 23fb970 still had
the larger reads.

## Hot keys

The design says that the load of a hot key spreads from its owner to other caches. Three things could be hot.

- **The manifest of a popular project** has no owner. Each machine asks its own preferred cache, which derives its own
  trees.
- **A land's many files, or a large file's chunks,** are spread over the caches by their hashes.
- **One object**, of 1 MiB at most. A node cache merges its jobs' fetches, so the owner sends the object once to each
  *machine*. At full size, that is 317 times in a region.

| 317 machines want one new object of 1 MB at the same moment, ms until all have it | Five rounds, alternately |
|---|---|
| **From the owner (kept)** | 185, 101, 84, 85, 72 |
| Each from a cache of its choice, which copies it from the owner | 102, 132, 78, 69, 100 |

With two caches, spreading gave no gain, but loopback has no bandwidth limit of its own. So we calculated the load on a
real network. A burst reaches 333 of a region's machines a second at first, and a third of that rate a second later. The
largest object thus adds up to 350 MB/s, for under a second, to an owner's usual 220 MB/s. Such a VM can send about
600 MB/s. The load fits narrowly, and only a file that does not compress comes near it.

Spreading would cost an extra hop for each copy, and would need a rule by which clients learn what is hot. So it is
**not built**. A cache already serves and keeps keys that it does not own, so only that rule is missing.

## Looked at, and left

- **Bytes on the network.** The manifest, the ids and the framing are about 5% of them. The rest is contents, which are
  compressed once, when they land.
- **The wait for a new trunk number.** A far region gets a land's contents one round trip after its changeset. Sending
  the contents in the feed would help only the jobs of a burst's first 40 ms, which are 0.4% of its jobs.
- **An empty machine** already discovers and connects to the region's caches while it fetches its first manifest.
