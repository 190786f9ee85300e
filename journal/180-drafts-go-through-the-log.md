# The contents of drafts go through the log

**What holds today.** A save sends its new contents through the log as a *staged upload*. The leader copies them to `staging/WEEK/`, the replicas retain them, and the leader reads them back, exactly as for a land.

## The problem

A save wrote to the blob store and waited for it. That had three costs. A store that syncs late lost saved drafts in a power cut. Behind a backlog of 6,700 objects on Garage, a save had a p99 of 10 s.
And a draft lived only in the blob store's region.

## Options

| Option | Verdict |
|---|---|
| The replica that took the save keeps a copy, and reads it back | One machine's copy is no promise, and saves still wait. Not built |
| Ordinary uploads, which are staged before they expire | Dropping an upload's row means "this has a permanent key", and a land relies on that. Expiry would also wait for the store. Not built |
| A third queue, with its own marks, totals and limit | A second copy of the uploads' code. Not built |
| **An upload that is named at once, and has a week** | Chosen. It shares the uploads' queue, room, shares for each token, marks and reading back. Only the rows of its contents are separate |

The week is the state's week when the entry is applied. That is never earlier than the week that the save has seen, so the rule of `weeks.rs` holds. A content has one row, whichever weeks it was sent in,
so a read costs one more lookup and not seven. The row is dropped only when the copy of its newest week has been read back.

The queue of writes that let a retried save join the first attempt is gone, with its time limits and its turns for tokens.

## The price

Each replica writes a draft's new contents to its log and its state, as it does for a land. A draft that is submitted passes through the log twice. A submit within ten minutes reads nothing from the store.

## Measured

Three replicas and three Garage nodes with LMDB shared four cores. Lands kept Garage at least 22,000 objects behind, while about 260 drafts of five files were saved in 15 s. The two versions ran alternately.

| | Saves that failed | p99 |
|---|---|---|
| Before | All, after 3 s | 3,081, 3,072 and 3,068 ms |
| After | None | 56, 39 and 38 ms |

The effect of many saves on the rate of lands was not measured.
