# Under ten times its best load, the cluster kept less than 80% of its best rate (open)

Tier 3. Cases: `runs-overload-keeps-under-80-percent`.

**How it showed.** `trunkline-faults overload` failed in most runs on a quiet machine. At ad0f2c6e the cluster kept 60 to 91% of its best rate, where 80% is due. The slowest answer took 5.0 to 6.2 s in three runs of three, where 5 s is due.

**Cause.** There are three. First, a regional cache admitted a fixed number of lands, however slowly the replicas answered. With four tokens, two caches could hold about 6,500 lands, which is twice what the leader admits and about 2 s of work. A land could thus use up the cache's 4 s for an answer, after it had waited unread on a paced connection. Second, the leader learned of a flood only from its own refusals. In some floods it copied up to 23,000 contents to the blob store, which it should have put off. We infer that the excess was waiting in the caches at those times, so that the leader refused nothing. Third, a flood leaves too little CPU time. Refusals take [about a fifth](074-busy-is-not-overloaded.md#a-later-attempt) of the three shared cores, and compaction grows with the trunk from 2% to 7%. A new profile found no function in the caches that takes over 2%, so a refusal has no single part that could be made much cheaper.

**Fix.** The first two causes are fixed, and the third is not. While a caller overloads a cache, the cache lowers that caller's limit to the lands that the replicas answer in 500 ms, but never below 256. It also marks the lands that it forwards with the header `Trunkline-Overload`, and the leader then puts off its copying as it does after a refusal of its own. The leader believes that header only on a cache's connection, and an older replica ignores it. In [five runs](../reports/overload-short-cache-queue.md), the slowest answer took 3.2 to 4.1 s, against 4.3 to 5.6 s at a0f6f1e. The rate did not measurably change, and only one of those runs passed. The cluster lands about 3,400 changes a second in a flood, so the test usually fails when the best rate is above 4,200. To pass always, followers would probably have to put off their derivation, as they did at 914f062. We did not build that, because one token's flood would then stop everybody's `log` on a follower.

**Test.** `a_flooded_cache_forwards_only_what_the_replicas_answer_soon` in `crates/core/admission/src/land_queue.rs` failed when the time of an answer was not recorded. Two tests beside it check that the limit has a floor and rises again, and that slow answers alone refuse nothing. `background_work_yields_to_an_overload_that_a_cache_reports_and_not_to_one_that_a_writer_does` in `crates/server/http/tests/server/overload.rs` failed when the report was ignored. Only `trunkline-faults overload` exercises the two places where the cache's `land` uses these mechanisms.

**Attempt to break it.** None yet.

**Cost.** A caller who overloads a cache is refused sooner. If the replicas take over 500 ms even without a queue, that caller gets only 256 open lands on each cache until its overload ends. A flood through a single cache now pauses the leader's copying too, within the existing bound of an eighth of the backlog. A signal about load passes between nodes again. The median rate with one token was 6% below that of a0f6f1e, and the ranges overlap. Three of the eight runs with a limit refused 800 to 1,900 lands as `unavailable`, which clients retry. One of the other fourteen runs refused as many, and the cause was not traced.
