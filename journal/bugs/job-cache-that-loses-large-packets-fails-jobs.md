# A cache that lost large packets failed jobs beside a sound cache

Tier 3. Cases: `job-cache-that-loses-large-packets-fails-jobs`.

**Who found it.** An independent test of network faults.

**How it showed.** One cache of two lost the packets of over 1,500 bytes that it sent. Every checkout of a new land failed after 25 s or more.

**Cause.** Probes are small and use another connection, so the cache counted as well. The sound cache waited for it too, as an owner and as a standby.

**Fix.** A download that has waited for 0.5 s probes its own connection, where the answer queues behind the lost packet. Without an answer in 2 s, the node counts as slow for 15 s. Clients and caches already avoid a slow node, and a cache now also stops waiting for a slow standby.
A shorter timeout for owners was not chosen, because it cannot tell this fault from a slow blob store, whose load it would double.

**Cost.** Each client sends at most two more probes a second to a node for which it waits. A job beside such a cache still loses a few seconds.

**Test.** `a_node_that_answers_probes_but_loses_large_packets_counts_as_slow`, which failed without the fix.
