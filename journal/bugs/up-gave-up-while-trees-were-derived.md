# `up` gave up while a restored cluster derived its trees

**How it showed.** After a restore of 5 million lands, `up` exited with 75, although the cluster served 30 s later. Until then it said only that it was waiting for a regional cache.

**Cause.** A regional cache starts from the head's tree, which a restored replica derives from the whole history. `up` waited a fixed 60 s, and no status told it that the replica was getting further.

**Fix.** A replica's status has the land that its trees have reached, for as long as it cannot serve the head. `up` shows that number, and gives up only after 60 s in which it has not risen.
With 3 million files and 670,000 lands to derive on two busy cores, it waited for 202 s and succeeded.

**Tests.** `the_wait_lasts_for_as_long_as_derivation_gets_further` in `crates/admin/cluster`, and `a_fast_forward_leaves_a_tree_near_every_recent_number` in `crates/server/derived`.
