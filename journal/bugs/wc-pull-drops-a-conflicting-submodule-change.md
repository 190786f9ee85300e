# A pull dropped a commit's change to a submodule link that the trunk had changed too

Tier 1. Cases: `wc-pull-drops-a-conflicting-submodule-change`.

**How it showed.** A commit changed a file and a link, and the trunk changed the same link. `land --pull` exited 0 and landed the file beside the trunk's link.

**Cause.** No working file shows what a link points to, so the conflict counted as resolved from the start.

**Fix.** A replay that meets such a conflict fails before it changes anything, at the start of a pull and when a stopped pull continues. The error advises `drop`, which keeps the commit's other changes as edits.

**Test.** `a_pull_refuses_a_commit_whose_submodule_link_does_not_merge` in `crates/cli/tests/e2e/working_copy/pulling.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** Such a commit cannot be pulled until it is dropped.
