# Under ten times its best load, the cluster kept less than 80% of its best rate (open)

Tier 3. Cases: `runs-overload-keeps-under-80-percent`.

**How it showed.** `trunkline-faults overload` failed in most runs on a quiet machine. At ad0f2c6e the cluster kept 60 to 91% of its best rate, where 80% is due. The slowest answer took 5.0 to 6.2 s in three runs of three, where 5 s is due.

**Cause.** There are three. First, a regional cache admitted a fixed number of lands, however slowly the replicas answered. With four tokens, two caches could hold about 6,500 lands, which is twice what the leader admits and about 2 s of work. A land could thus use up the cache's 4 s for an answer, after it had waited unread on a paced connection. Second, the leader learned of a flood only from its own refusals. In some floods it copied up to 23,000 contents to the blob store, which it should have put off. We infer that the excess was waiting in the caches at those times, so that the leader refused nothing. Third, a flood leaves too little CPU time. Refusals take [about a fifth](../074-busy-is-not-overloaded.md#a-later-attempt) of the three shared cores, and compaction grows with the trunk from 2% to 7%. A new profile found no function in the caches that takes over 2%, so a refusal has no single part that could be made much cheaper.

**Fix.** There is none. Commit ffd84a68 addressed the first two causes, and was undone. While a caller overloaded a cache, the cache lowered that caller's limit to the lands that the replicas answered in 500 ms, but never below 256. It also marked the lands that it forwarded with a header, and the leader then put off its copying. In five runs (`b393457:reports/overload-short-cache-queue.md`), the slowest answer took 3.2 to 4.1 s, against 4.3 to 5.6 s at a0f6f1e. The rate did not measurably change, and only one of those runs passed. The cluster lands about 3,400 changes a second in a flood, so the test usually fails when the best rate is above 4,200. To pass always, followers would probably have to put off their derivation, as they did at 914f062. We did not build that, because one token's flood would then stop everybody's `log` on a follower.

**Test.** The case runs `trunkline-faults overload`. The tests of ffd84a68 were removed with it.

**Attempt to break it.** It broke ffd84a68. We ran 500 writers of one token through a cache whose round trip to the replica took 600 ms, and added a burst of 2 s (`b393457:reports/overload-short-cache-queue.md`). Commit ad0f2c6e refused lands only during the burst. With the change, the cache refused over a third of the requests for the remaining 30 s, and the leader stopped copying to the blob store. The lower limit caused refusals, each refusal prolonged the overload, and the overload kept the limit low. The cause is that the time of an answer does not tell a caller's own queue from a slow link, or from the load of other callers. By our reading, one token's flood could thus hold another token at 256 lands, once that token had been refused. The header was undone as well, because alone it had passed only one run of three, and it paused the copying of a leader that was not busy. We read that a client could not forge it on a connection of its own.

**Cost.** None, since the change was undone. Four of the 22 runs refused 800 to 1,900 lands as `unavailable`, which clients retry. Three of them had the limit, and one was a0f6f1e. We only read the code for the cause. The limit itself refused only with `overloaded`. In two of those runs every answer came in under 3.7 s, which is before the cache's deadlines. A likely cause is that a cache stops retrying a land after 1.5 s, so that one unanswered probe of the leader fails all older lands at once.
