# 231. Trigrams alone are not enough

## What holds today

The index has `tantivy`'s lists of the files that hold each trigram, at 14% of the text. Each file also has a Bloom filter of the six-byte parts of its words, with one hash function, at a 24th of the file's size.
A file is read only if it passes both.

## The problem

The first version, commit e5d46cc7, had only trigrams. At 400,000 files, a search for a rare identifier read 2,260 files with 386 MB, a tenth of all text. A large file has most trigrams of most identifiers.
A core unpacks, verifies and searches about 1 GB a second, so 50 ms on four cores allow 200 MB. At three million files, that is 0.7% of the text.
I had expected the intersection of the lists to be the cost.

## What was tried

The table gives the millionths of the text that are read in vain, as the mean over 400 rare identifiers.

| Filter beside the trigrams | 30,000 generated files | `facebook/sapling` |
|---|---|---|
| None | 104,656 | 51,491 |
| Any 4 bytes, at a 24th of the size | 5,502 | 8,312 |
| 4 bytes of a word | 2,414 | 6,141 |
| 5 bytes of a word | 161 | 1,915 |
| **6 bytes of a word** | **73** | **1,019** |
| 7 bytes of a word | 57 | 956 |
| 6 bytes of a word, at a 48th of the size | 274 | 3,534 |

Seven bytes gain little more, and do nothing for a word of six. In the product, at 400,000 files on four cores, with one run before and three after:

| | Trigrams | With the filters |
|---|---|---|
| Text read for one search | 386 MB | 0.4 MB |
| The search node's CPU time | 415 ms | 8 ms |
| HTTP, p50 and p99 | 67 ms and 532 ms | 4 to 5 ms and 12 to 14 ms |
| The index, as a share of the text | 13.9% | 18.1% |

The same commit changed the build. `tantivy` spent three quarters of its time on collecting terms, so we collect the lists ourselves and hand them to its serializer. A build fell from 228 to 76 CPU-seconds, with the filters.

## Is the generated text varied enough?

`search.py text` gives these figures for 42 MB of random files from each source. [Entry 132](132-generated-source-code.md) describes the generator.

| | Generated | `facebook/sapling` | `git/git` |
|---|---|---|---|
| Distinct trigrams in all | 44,874 | 137,576 | 140,345 |
| Distinct trigrams of a file, for each KB. This decides the index's size | 180 | 112 | 102 |
| Files in a million that have a rare identifier's trigrams and not the identifier | 6,184 | 3,096 | 5,817 |

The generated text has a third as many distinct trigrams. It is harder than real source on the two counts that decide the size of the index and the work of the trigrams.
It is easier on the filters, by the factor of 14 in the first table. At Sapling's share, a search of 30 GB would read 30 MB in vain, which adds about 8 ms on four cores. That figure is extrapolated.
