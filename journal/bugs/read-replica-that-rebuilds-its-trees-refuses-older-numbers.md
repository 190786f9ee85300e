# A replica that was rebuilding its trees refused reads of numbers that it knew (open)

Tier 3. Cases: `read-replica-that-rebuilds-its-trees-refuses-older-numbers`.

**How it showed.** A long run of the fault suite on ad0f2c6e, with five replicas and seed 513, violated `Available` 10 times. One fault emptied replica-4, which copied the state and reported that it was ready. The next fault, 5 s after the first began, cut it off from the majority. It then refused nine reads of files about 370 lands before its newest tree, and one read in the middle of the history. Each refusal was retryable, and no answer was wrong. That breaks the promise that a node without a majority still serves the numbers that it knows (P33). The promise about lost derived data (P29) allows such errors, so the two promises disagreed.

**Cause.** The replica [fast-forwarded](../041-deriving-the-head-first.md) to checkpoint 204,544, and then backfilled from trunk 0. A view builds on an earlier tree, so the numbers just before that checkpoint were the last to become readable. A view of more than 65,536 changes is built for only one reader at a time, and other readers are refused meanwhile. A view of more than 400,000 changes is never built. In the run, a view from trunk 0 had just succeeded, so it was the first limit that refused the reads.

**Fix.** Only a part is fixed. A fast-forward now also derives the checkpoint that precedes the last 65,536 changes. Every number since then is readable as soon as the head is. That checkpoint is one that every replica derives, and the backfill later writes the same rows again. The nine reads of recent numbers would now be answered, and the tenth could still be refused.

**Why the rest stays.** We tried a fast-forward that leaves a tree after every 65,536 changes. The case held, because every number became readable with the head. But the head took 20 and 23 s instead of 8 and 12 s, with 1.6 million changes scattered over 400,000 files. After a restore, the whole cluster is down for that time, so we did not keep it. It also left the refusals during the fast-forward itself, and made them last longer. The other ways fail too. A changeset does not hold the files that it replaced, so a view cannot be built backward from a later tree. A replica that is cut off may reach no other replica. Readers that wait for their turn would each wait for several builds of about 3 s, and the limit of 400,000 changes would remain.

**Test.** `a_fast_forward_leaves_a_tree_near_every_recent_number` in `derived` covers the part that is fixed. With the new step disabled, it failed because trunk 68 was 139,264 changes past a tree. The case reads a recent number and an older one. Both were refused on ad0f2c6e, and only the older one is refused now.

**Attempt to break it.** It found no wrong answer. We ran 16 histories in one process, with empty lands, lands of up to 70,000 files, folders replaced by files, and lands that end exactly at the limit of 65,536 changes. The head grew meanwhile, and the store was reopened during the fast-forward and the backfill. After every step, each tree equalled the one derived without a fast-forward, and all its nodes were in the store. We also ran three histories of 100 lands on a real replica, which was killed during the rebuild and the backfill. Either ad0f2c6e or the new program began the rebuild, and either one continued it. Files, listings and path history at every number equalled those of ad0f2c6e, and so did the head's Git id on an emptied gateway. Only the place where a recursive listing ends a page differed. It also differs during a rebuild on ad0f2c6e alone, and the joined pages were equal. We only read what happens if a snapshot of another history arrives: the cursor claims the lands before the new checkpoint is written, so the store is dropped as before. The test passed 20 times, and failed with the new step disabled. The page of promises said that such a replica "may refuse", which read as a weaker promise. It now calls that an open bug.

**Cost.** A fast-forward updates the tree about twice more. With the history above, the head took 7.0 and 7.8 s, against 8.4 and 7.0 s before. All times are from debug builds on a busy machine. No format has changed.
