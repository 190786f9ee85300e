# On slow disks, two replicas split their votes eleven times in a row

Tier 3.

**How it showed.** `a_leader_is_elected_on_slow_disks_and_links` failed after an unrelated change had shifted its schedule. With syncs of 400 ms, the election took 12.8 s.

**Cause.** A candidate syncs its own vote before its rival hears of it. The random part of the pause between campaigns grew to 700 ms at most, which is too little beside that sync and the round trips.

**Fix.** From the third change of its vote on, a replica adds a random pause of up to 0.3 s, which doubles to 2.6 s. Campaigns without a majority change no vote, so they do not slow the next election.

**Test.** The same test, unchanged. Of 200 seeds, 15 took over 7 s before and 4 after, and the longest fell from 12.8 s to 9.5 s. The median stayed at 4.3 s.
