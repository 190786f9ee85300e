# `41+d7` brought back a parent that was backed out

**Found by** an independent test of drafts.

**How it showed.** The lower draft of a stack landed, and was backed out. `head+UPPER` still had the lower draft's files, so CI passed a tree that the submit then did not land.
If the landed file was edited instead, the read was a conflict although the draft could land.

**Cause.** A version had one overlay, with all its parents, for every number. The test for a conflict compares files, and cannot tell "not landed yet" from "landed and undone".

**Fix.** Over a number, the overlay leaves out each parent whose draft had landed by that number. That depends only on the history up to the number, so the name still has one meaning for good.
A replica first waits until it has reached the number. Nodes keep the overlay of a version with parents under the version and the number.

A result at `41+d7` may come from a run that a node of 0.2.0 served. So the queue lets such a result stand only if both readings equal the tree that lands, within the guard.

**Cost.** A version with parents costs each regional cache one request to a replica for each number, and not one in all. During an upgrade, old nodes still give the old answer. Later fixes ended [the first](read-cut-off-cache-refuses-a-stacked-version-that-it-holds.md) and [the second](mix-version-over-a-number-has-two-trees-during-an-upgrade.md).

**Test.** `a_version_over_a_number_leaves_out_the_parents_that_had_landed_by_then`. The models of the fault suite and of the independent check follow the new rule.
