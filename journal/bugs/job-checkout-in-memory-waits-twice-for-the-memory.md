# A checkout in memory waited twice for the memory

Cases: `job-checkout-in-memory-waits-twice-for-the-memory`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** On a busy machine it waited 60 s, and not 30 s.

**Cause.** After its wait for a tree of its own, it waited again for the tree of an overlay.

**Fix.** After the first wait, its overlay reads the files from segments.

**Cost.** None.

**Test.** `a_checkout_that_gets_no_memory_waits_for_it_only_once` counts the waits in the node cache's log. It failed with the fix switched off.
