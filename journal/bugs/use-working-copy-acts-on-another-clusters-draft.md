# Commands looked up a working copy's numbers in another cluster

Tier 1. Cases: `use-working-copy-acts-on-another-clusters-draft`.

**How it showed.** The settings named another cluster than the working copy's. `submit` in a checkout of d1 landed the other cluster's d1, and `show` gave the other cluster's land as the base.

**Cause.** These commands took a number from the working copy, and used a client that does not compare trunk ids.

**Fix.** Wherever `show` or a command for drafts takes its subject from the working copy, it first compares the trunk ids.

**Test.** `a_working_copy_takes_no_subject_from_another_cluster` in `crates/cli/tests/e2e/review/names.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix in the commands for drafts, and found nothing.

**Cost.** None.
