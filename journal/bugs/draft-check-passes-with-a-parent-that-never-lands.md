# A check result outlived the parent that made it pass

Tier 1. Cases: `draft-check-passes-with-a-parent-that-never-lands`.

**How it showed.** CI passed a broken change on a parent that replaced the test with `exit 0`. The parent was rewritten, and the rebased draft landed.

**Cause.** A result held for every rebase of the tested version, whatever had changed beneath it.

**Fix.** A result holds only if the same saves lie beneath the tested version and the present one, or have landed. The rebase asks CI to run the lapsed checks again.

**Test.** `a_check_result_holds_only_over_the_parents_that_were_tested_with_it` in `crates/cli/tests/e2e/review/evidence.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the rule against landed, replaced and reordered parents, and found no way to keep a result.

**Cost.** CI runs again for the upper drafts of a stack after a lower draft is saved again.
