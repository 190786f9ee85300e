# `git apply` reported success for a patch that lacked a large or binary file

Tier 2. Cases: `read-patch-of-a-large-file-applies-as-an-empty-file`.

**How it showed.** Git applied the patches of `/v1/diff` and exited 0. It left a new file of 2.5 MB empty, and a large and a binary file unchanged.

**Cause.** The patch said "Large files differ" or "Binary files differ", which Git skips as noise.

**Fix.** The patch uses Git's own form for both, with an `index` line and both names. Git then refuses the whole patch. `trunkline diff` prints the same.

**Test.** `git_refuses_a_patch_that_lacks_the_lines_of_a_large_or_binary_file` in `crates/cli/tests/e2e/http_history.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A patch calls a large text file binary.
