# One replica's stale table of contents made every replica drop acknowledged contents

Tier 1. Cases: `log-one-stale-table-loses-acknowledged-contents`.

**How it showed.** One replica came back with an older table of contents, and later led. The content of an acknowledged land was then on no replica and not in the blob store.

**Cause.** The leader takes a content that is absent from its table for one that is stored already. The check at each start missed the stale table, because contents bypass the journal, while the marker that it checks is replayed from the journal.

**Fix.** Each ingestion of contents ends with a numbered row, and the commit that follows records the same number in another table. A lower number in the table of contents is damage. A higher one is an ordinary crash.

**Test.** `a_table_of_contents_that_is_older_than_the_other_tables_is_damage` in `crates/server/replica/src/state/tests.rs`. It failed without the fix.

**Attempt to break it.** An independent review upgraded three replicas from a0f6f1e one by one, with lands between the steps and with snapshots in both directions. No digests differed, and no replica called its state damaged.

**Cost.** Two more rows in the state, which older versions ignore.
