# An unrelated broken ref failed an import

Tier 3.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** `import git` failed because a remote-tracking ref named a missing object.

**Cause.** The import lists all refs to record what merges bring in.

**Fix.** That list skips missing objects.

**Cost.** None.

**Test.** `a_broken_ref_that_is_not_imported_does_not_fail_an_import`
