# A cache that could not reach the survivors went on serving lost lands

Tier 2. It has no case.

**How it showed.** A regional cache reached only a replica that was then lost. After `accept-data-loss`, it served the files of a lost land under a number that the trunk gives to another land. By the code, a checkout or a backup that had its head from another cache could get those files.

**Cause.** A cache learned of a loss only from the replicas. It serves without them for as long as it can read the revocations in the blob store.

**Fix.** After a loss, the survivors store one more revocation, of a name that no token has. A cache or a replica that finds it in the blob store, and not in its log, answers 503 until it has followed the survivors.

**Test.** `a_cache_that_cannot_reach_the_survivor_stops_serving_the_lost_lands` in `crates/cli/tests/e2e/review/lost_data.rs`, which failed against a binary without the fix.

**Attempt to break it.** An independent review ran a Git gateway behind the cut-off cache, and restarted a lost replica while the survivor was frozen. All three refused, and served the new land once they reached the survivor. By the code, an older replica can finish the recovery while a newer one has stored the revocation but not yet proposed it. If the newer one fails just then, a node that later reads the blob store answers 503 until it restarts. That was not tried.

**Cost.** Such a node also stops serving the numbers that the loss has kept. It needs about 2 s to notice, and up to 60 s if it cannot reach the blob store either.
