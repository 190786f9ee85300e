# 217. Long histories, measured again

**Today** a restore prepares eight segments at once, and `verify` compares trees while it reads contents. [Entry 250](250-a-year-of-history.md#all-figures) has the figures, and [250](250-a-year-of-history.md) the later changes.

## Was it only the busy machine?

[185](185-recovery-of-a-long-history.md) missed three targets on an overloaded machine. I expected a calm one to meet them all. On 32 cores at half load, with 200,000 files and 5 million lands, commit 791ff888 still missed two:

| | Three runs | Target |
|---|---|---|
| A daily `verify` | 31.9, 31.0 and 31.1 s | 30 s |
| A restore serves the head | 148, 146 and 136 s: 38 s to restore, 84 to 92 s to bootstrap, 15 to 22 s for the tree | 120 s |

## Two changes

Each ran alternately with the code before it, on four reserved cores of the overloaded machine. The record for these runs of `verify` was written by hand, as if everything had been checked the day before.

| Change | How I knew | Before | After |
|---|---|---|---|
| `verify` keeps four comparisons of trees running | The replica used only 1.8 cores, because nothing polled the comparisons while contents were read | 28.6, 27.9, 27.5 s | 22.4, 22.4, 30.1 s |
| `restore` decodes, hashes and encodes in tasks | One thread did nearly all the work, and a quarter of it was searching the listing | 36.0, 34.8, 33.4 s | 15.1, 11.3, 18.5 s |

Both versions of `restore` wrote the same history file. The whole restore took 131, 131 and 121 s on those four cores, of which 98 to 109 s were the bootstrap. That still misses the target, and was not repeated on 32 cores.
The bootstrap is bound by the one thread that applies lands, whose profile is flat, and it still grows with history.

I did not lower `NODE_DELTAS_MAX` to 7, as 185 proposed. With [the Git index](216-the-git-index.md), its estimated 0.26 KB a land would use up all that is left of the 2.5 KB.

## What failed

I planned to age two trunks of 3 million files in 29 minutes, to 5 and to 15 million lands, guessing that they would grow nearly as fast as the small one's 8,600 lands a second.
They reached 2.5 million lands of five files and 5.9 million of one, at about 1,500 and 3,700 a second. In a profile of another such trunk, two thirds of the replica's time was in one thread that looked up rows and tree nodes.

So the empty replica was measured only at 1 million lands, on four cores that both replicas shared: 44, 27 and 19 s after it voted. I do not know why the runs differ so much.
The peak memory was 1,009 MiB from 1 million to 5.9 million lands. Land latency was measured only at 1 million, with a median of 4.2 to 4.7 ms and a p99 of 20 to 21 ms.

## What to do next

1. Make [the run with 15 million lands](../docs/design/benchmarks.md#a-long-history). It needs a machine for 70 minutes with lands of one file, and for three hours with five.
2. Time a restore with 3 million files. Its path index will not fit the cache, so expect it to be several times slower. Only a checkpoint of the state in the backup would stop it from growing.
