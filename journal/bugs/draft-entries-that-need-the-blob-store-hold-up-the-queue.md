# Entries that needed the blob store held up the queue

**Found by** an independent test of the merge queue during an outage of the blob store.

**How it showed.** A new draft needed nothing from the store, but waited 30 s for each entry ahead whose contents only the store had.

**Cause.** An entry that cannot take its step kept its place for 30 s, whatever the cause, and then entered again at once.

**Fix.** If its errors blame the blob store for 2 s, and a request to the store fails too, the entry leaves. Its submit stays outside until the store answers, or for ten minutes, because one of two stores may do.

**Cost.** Such an entry loses its place after an outage of 2 s, and may need another run.

**Test.** `an_entry_that_needs_the_blob_store_waits_outside_until_the_store_is_back`.
