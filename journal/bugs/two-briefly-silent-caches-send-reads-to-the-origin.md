# A cache that had lost one peer read from the origin when a second peer stalled for a moment

Tier 3. It has no case.

**How it showed.** The test `jobs_on_a_congested_link_outlast_a_silent_cache_and_spare_the_origin` failed once, at a load average above 200. The two surviving caches read 827 contents from the origin, where none is due.
To provoke that, we paused two of three caches, and let one of them go on after 1.6 s. The third got one round of reads at once, and another after 1.3 s. It read 8 to 16 of 80 contents from the origin, in each of four runs.
The logs of the original failure were not kept, so it is only likely that the same happened there.

**Cause.** A fetch that has given up two peers [waits for one of them](../085-a-silent-cache-on-a-congested-link.md) before it asks the origin. But each fetch counted only the peers that were down when it began, and those that it had given up itself.
Two fetches that began together could give up one peer each. Each took its peer for the first, and marked it as down without waiting. Every later fetch then found no peer left, and went straight to the origin.

**Fix.** A peer is marked as down without waiting only if no other peer is down. The check and the mark happen under one lock.

**Test.** `a_second_peer_counts_as_down_only_after_a_fetch_has_waited_for_both` fails if the check for another peer is taken out. With the fix, the experiment above read nothing from the origin in four runs.

**Attempt to break it.** Somebody else read the change, and ran nothing. If two peers are really dead, the next fetch begins without the first, gives up the second, waits once, and marks it. Later fetches therefore do not keep waiting.

**Cost.** If two caches really fall silent together, fetches wait up to 1.5 s before the second counts as down, as they were meant to. A cache that is starved for longer than that still counts as silent, and the test of the congested link would then fail.
