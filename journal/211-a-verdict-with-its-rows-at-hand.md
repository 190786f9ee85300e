# A large land's rows are loaded before its verdict

**What holds today.** A land of over 4,096 files and folders is *announced* in the log. Every replica then hashes its paths, reads their rows and makes room for the new rows, beside the log.
The verdict reads again only the rows of the lands that came in between. The land rule, the rows and the digest are unchanged.

## The problem

A verdict is one step of the log, and every later land waits for it. For the largest land that was over half a second, which one token could inflict on all others every two seconds.
A profile showed no hot function. The time went to 300,000 keyed hashes, cache misses in four hash maps, and three allocations for each row. Nearly none of that depends on the head.

What does depend on it is a few passes over arrays, and hashing 15 MB of rows into the digest. I estimated 60 ms for that.

## Options

| Option | Verdict |
|---|---|
| Mark the paths as the fragments arrive, as Percolator does | The verdict would be free. But every small land must then resolve the marks, a refusal must undo them, and the rule changes for all lands. Not built |
| Cheaper rows, with inline keys and one buffer | The hashes and the reads remain, which are over half. Not built |
| Compute the whole verdict ahead, and merge the later lands into it | A second rule for folders' counts and conflicts, which must agree with the first. Not built |
| Load ahead only on the proposing replica, as the dry run into the row cache did | A writer that sends its land to a follower would still stall the leader |
| **Announce the land, and load ahead on every replica** | Chosen. It replaces that dry run, and the row cache's lock against it |

The rows are read while other lands are applied, so they match no single head. That is harmless, because only lands write them, and every land since the start of the reading is replayed over them.
The property test of the rule checks that replies and tables are equal with and without preloads.

## Measured

One replica of a release build ran on four cores of a busy machine. One token sent 149,000 files, each in a folder of its own, while another sent small lands one after another. The table gives the slowest small land, in ms. The two versions ran alternately, and without a large land it took 3 to 6 ms.

| The large land | Before | After |
|---|---|---|
| Creates the files | 410, 483, 483 | 126, 133, 128 |
| Edits them | 609, 737, 681 | 123, 118, 105 |
| Conflicts on all of them | 507, 601, 427 | 69, 81, 75 |

A preloaded land costs one more entry and one read barrier, and up to 100 MiB on each replica for a few seconds. At most four are held.

## What is left

The wait still grows with the land, and only marks would end it. A fifth land that is announced at the same time gets no preload. The save of a very large draft is one step too, and was not measured.
