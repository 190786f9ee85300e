# A full cache of tree nodes dropped the nodes that the next checkpoint needed

Tier 3. It has no case.

**How it showed.** In the floods of `trunkline-faults overload`, deriving trees took 10% of the cores, and nearly half of that went to reading nodes back from the disk. That lowered the rate of lands as the test went on.

**Cause.** Once the cache was full, it gave 97% of its room to nodes that it had held for long, which newer nodes had replaced. A new node was evicted before the next checkpoint, a second later, could use it.

**Fix.** Half of the room is for new nodes. Trees then took 6 to 7% of the cores. This alone does not meet the target of 80%.

**Test.** `a_full_cache_keeps_the_nodes_of_one_checkpoint_until_the_next` in `crates/server/derived/src/trees.rs`. With the old share, 768 of its 5,000 nodes stay in memory.

**Attempt to break it.** Its test passed 40 times out of 40, with a new hash seed each time. Read that only the order of eviction changed: the bound in bytes is the same, and a node is found by its
hash.

**Cost.** Nodes that readers use often are sure of only half of `tree_cache_bytes`.
