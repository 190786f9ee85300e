# A checkout could be resumed while another container had it mounted

Tier 1. Cases: `job-resume-breaks-a-mounted-checkout`.

**How it showed.** A second container resumed a checkout that the first still used. The first could no longer edit, and its `release` deleted the
second's edit.

**Cause.** A checkout counted as dormant if the command's own mount namespace did not show it. The resume then emptied the live work folder, and
mounted the upper folder twice.

**Fix.** Before it changes anything, the command has the node cache ask the kernel. The node cache configures an overlay with `index=on` that can
never be mounted, and the kernel answers `EBUSY` exactly if the upper folder is in use. The command waits up to 5 s, and then exits with code 75.

**Test.** `a_checkout_that_is_mounted_in_another_namespace_is_not_resumed` in `crates/cli/tests/e2e/node_cache.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** The node cache has a new call, and each use leaves a line in the kernel's log. A node cache at a0f6f1e lacks the call, and resumes as
before. An overlay that was unmounted by hand cannot be resumed while a program or a mount namespace still holds it.
