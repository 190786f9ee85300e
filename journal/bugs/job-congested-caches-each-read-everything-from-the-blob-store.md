# Congested caches each read everything from the blob store

Tier 3. Cases: `job-congested-caches-each-read-everything-from-the-blob-store`.

**Who found it.** An independent test of limits, probes and certificates.

**How it showed.** Three cold caches with full links of 12 Mbit/s read each byte about 2.8 times from the blob store.

**Cause.** [An earlier fix](job-cache-that-loses-large-packets-fails-jobs.md) probes a download's own connection. The answer queued behind the download, so a peer that was delivering counted as blocked.

**Fix.** A connection on which data has arrived in the last 3 s does not count as blocked. Data is noted below HTTP/2, because one frame can take seconds.
That alone left 1.3 to 2.0 reads of each byte. So the node must also answer promptly on its other connection, which gave 1.2 to 1.6. Beside those runs, a build without the probe gave 1.4 to 1.9.

**Cost.** A blocked connection is found up to 0.5 s later, and not while its link is congested too.

**Test.** `a_node_that_keeps_delivering_over_a_slow_link_is_neither_avoided_nor_given_up`.
