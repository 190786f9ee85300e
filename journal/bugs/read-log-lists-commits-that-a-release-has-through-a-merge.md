# `log A..B` listed commits that A has through a merge

**Found by** a review of the earlier fixes.

**How it showed.** After `main` was merged into `stable`, the range from a tag on `stable` still listed the merged commits.

**Cause.** Only first parents were compared.

**Fix.** The range also follows each further parent that was imported, through any number of branches. A parent that was not imported cannot be followed, because the cluster has only its id.

**Cost.** A range across branches reads the imported lands that only A has, and makes one call for each merge among them.

**Test.** `a_range_leaves_out_what_its_start_has_through_imported_merges`, which compares 49 ranges with Git's
