# A purge stayed done after an older copy of a store had returned

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A second bucket was put back from a snapshot. The leader filled it again, but left the secret there for up to a day, and the status said `done`.
- **Cause:** Only a timer repeated the erasure.
- **Fix:** A replica erases at once if a store lacks a tombstone, or if the stores must be compared again. Each request for the status makes the first check, also with one store. That replica calls no purge done until it has erased.
- **Cost:** `purge status` lists one folder in each store, and waits up to 2 s for that.
- **Test:** `a_purge_is_never_done_while_a_store_that_has_gone_back_holds_the_secret`.
