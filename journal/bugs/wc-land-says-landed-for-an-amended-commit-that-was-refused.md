# `land` reported success for an amended commit that the server had refused

Tier 1. Cases: `wc-land-says-landed-for-an-amended-commit-that-was-refused`.

**How it showed.** A draft landed, and its author amended the commit with a file outside the token's paths. The server refused the land, but `land` exited 0. `release` without `--force` then deleted the amendment.

**Cause.** After most refusals, the client checks whether an earlier copy of the request has landed. It asked only whether the last change id had landed, and a commit keeps its id when it is amended.

**Fix.** `find_stack` reads the lands that the stack would have become, and requires each to have its commit's file list. The same check runs when an acknowledged land is settled, so a working copy that is stuck already becomes usable again.

**Test.** `a_refused_land_of_a_commit_that_was_amended_after_its_draft_landed_fails` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** Settling a land that was cut short reads one file list for each commit.
