# The tree nodes that a request fetched were charged late or never

Tier 3. It has no case.

**How it showed.** It was found by reading. Then 256 listings of one token made a regional cache grow by 213 MiB, although the token's bound and the cache's own memory were 16 MiB each.

**Cause.** A request paid for tree nodes only after a whole round of up to 16,384 had been fetched and decoded, and it held them while it waited to pay. The lookup of a single file never paid.

**Fix.** A regional cache charges each batch of nodes before it decodes them, and only to the request that decodes them. A request that cannot pay for the nodes that it holds is refused at once. The lookup of a file pays like any other walk. The same listings then made the cache grow by 51 MiB, including its own memory and the connections.

**Test.** `a_caller_pays_for_the_nodes_that_it_decodes_and_not_for_those_that_are_cached` in `crates/server/regional-cache/src/trees.rs`, and `the_lookup_of_one_deep_file_pays_for_the_tree_nodes_that_it_holds` in `crates/server/http/tests/server/views.rs`. Both failed without their part of the fix.

**Attempt to break it.** We ran 2,000 reads and 200 recursive listings of one token, 200 at a time, against an empty cache of a trunk with 300,000 files. None was refused. The attacks `long-manifests` and `old-views` were withstood at full size. A node that the cache drops after a request's last charge is still held unpaid until the next one. A replica's check of a draft's base reads nodes in batches of its own, and was not changed.

**Cost.** A token that has used up its read memory can get 429 for a read of a tree that the cache has yet to decode.
