# A range listed a merged commit that was tagged after the import

Tier 2.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** `log v2..v1` listed a commit that v2 had merged.

**Cause.** A merge recorded only the commits at which the refs of that moment entered it.

**Fix.** It also lists its other commits by short ids. The range compares them with the lands of its end's branch, so they cost no call each.

**Cost.** 17 bytes for each merged commit. A merge still keeps at most 1,000 ids.

**Test.** `a_range_leaves_out_a_merged_commit_that_was_tagged_after_the_import`
