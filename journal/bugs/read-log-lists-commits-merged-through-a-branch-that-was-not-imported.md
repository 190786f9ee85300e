# `log A..B` listed commits that A has through a topic branch

Tier 2.

**Found by** a review of the earlier fixes.

**How it showed.** `main` was merged into `stable` by way of a topic branch. The range from a tag on `stable` listed the merged commits of `main`.

**Cause.** The cluster had only the id of the merge's second parent, and could not follow it.

**Fix.** [The import records with each merge how much of every ref it brings in.](../398-what-an-imported-merge-brings-in.md)

**Cost.** An import first reads the parents of all commits into memory. Merges that 0.2.0 has imported have no such record, and cannot get one.

**Test.** `a_range_leaves_out_what_its_start_has_through_a_branch_that_was_not_imported`
