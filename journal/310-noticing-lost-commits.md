# Noticing that a database has lost older commits

The database of derived data and those of a Git gateway each keep a chain of markers. A database with a gap in that chain counts as damaged, and is derived again.
The code is in [`commit_chain.rs`](../crates/server/database/src/commit_chain.rs).

## The problem

These databases are never synced. That is safe if a fault can undo only the newest commits, because a cursor is written after the rows that it covers.
But the engine replays whatever journals it finds. [An older copy that was laid over a replica's folder](bugs/log-old-disk-copied-back-leaves-a-hole-in-path-history.md) gave it old tables and a new cursor, and the log of a file lacked 120 of 171 lands.

## The options

None of these was measured, and only the last two were built.

| Option | Verdict |
|---|---|
| Compare path history with the lands in `verify` | Wrong answers go on until somebody runs it |
| Keep a count of commits in one row | The newest journal overwrites the row, just as it does the cursor |
| Have each commit remove the previous commit's marker and add its own, as the replicated state does | A gap leaves an old marker behind. But an old copy from 0.2.0 has no marker to leave |
| The same, and keep the first commit's marker for good | A test of all subsets of four commits showed that the loss of just the second went unnoticed |
| The same, with a further marker that the first commit adds and none removes | Chosen. Its absence shows a gap at the start |

## What it costs

Each commit writes two more rows with keys of 10 bytes, and commits take turns. A start scans the removed markers that compaction has not dropped yet.
A hole that arose before the upgrade is not noticed, so [the upgrade derives path history again](bugs/read-hole-in-path-history-from-before-the-upgrade-stays.md).
