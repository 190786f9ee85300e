# Purged chunks stayed after the only draft that had them expired

Tier 2. A second case, of tier 3, was `log-purge-never-finishes-after-a-cleaned-draft-expires`.

- **Found by:** an independent test of the core.
- **How it showed:** A draft brought purged chunks back while one of two stores was away. After the draft had expired, the purge was `done`, but both stores had those chunks. Without the outage, a restarted follower called the purge unfinished for good.
- **Cause:** A replica never forgot that a draft had a waived chunk, so the leader never repeated the purge. The store that was away had missed the first erasure, and the mirror copied its keys.
- **Fix:** Each week, a replica searches again for the chunks that it had found in a draft. The repeated purge deletes all their keys.
  Deleting the earlier keys of a waived chunk at once was rejected, because a node of 0.2.0 may have stored a landed file there.
- **Cost:** While such a draft lives, each replica searches the history once a week, and the purge shows as waiting during that search.
- **Test:** `the_chunks_that_only_a_draft_had_brought_back_are_purged_again_when_it_expires`.
