# 132. Generated files that resemble their neighbours

## What holds today

The real-size workloads use [a second kind of generated text](../tools/bench/src/content/source_code.rs). A file alone compresses 3.5 times, and compressing neighbours together saves 29%.
The other workloads keep their bytes. Seven traces and two Git repositories from one seed were identical before and after the change.

## The problem

The first generator's files share nothing, and use 32 letters. On real source, compressing neighbours together saves 25 to 37%. The benchmark would have hidden that gain, and so decided against any design that bundles files.

A trace's content must still come from its size and seed alone. So the seed carries the family: its top byte selects the new text, and the next three bytes name a project and a folder. Older seeds have 53 bits, so they never select it.
The price is that these seeds do not survive a tool that holds JSON numbers as doubles.

## What was tried

Lines come from 32 templates, filled with identifiers of the language, the project, the folder or the file. A file mixes fresh lines, stock passages of its project or folder, and repetitions of its own text.
Each row has 4,000 generated files. "Together" is zstd 7 on blocks of 1 MiB, and "shuffled" is the same with the files in a random order. "Small" files have less than 4 KB.

| | zstd 7 | Small files | lz4 | Together saves | Shuffled saves | lz4hc together | Bits per byte |
|---|---|---|---|---|---|---|---|
| The Rust files of 200 crates, 65 MB | 4.69 | 2.66 | 2.91 | 28% | 12% | 4.66 | 5.02 |
| Trunkline's own source, 6 MB | 2.91 | 2.25 | 1.90 | 29% | 24% | 3.18 | 4.91 |
| First guess: 25% passages, and about 28% repetitions | 4.61 | 2.36 | 2.89 | 39% | 25% | 4.95 | 5.12 |
| 11% passages, and about 18% repetitions | 3.86 | 2.20 | 2.44 | 29% | 21% | 3.94 | 5.11 |
| 8% passages, and about 15% repetitions | 3.71 | 2.14 | 2.35 | 27% | 20% | 3.74 | 5.12 |
| **11% passages, about 13% repetitions, and twice the identifiers in a file** | **3.47** | **2.04** | **2.20** | **29%** | **21%** | **3.55** | **5.12** |

The last row lies between `facebook/sapling` (3.29) and `golang/go` (3.57). The first guess overrated how much real files copy from each other. Templates and a shared vocabulary already give most of the gain.

## Where it differs from real source

- Unrelated files share more than unrelated crates do, and about as much as the files of one project. A global dictionary will look somewhat too good.
- An edit replaces the whole file, so the benchmark cannot show what deltas between versions would gain.
- The generator makes 120 to 240 MB per second on one busy core, so a prepared folder keeps each file's hash for the checker.
