# `accept-data-loss` undid revocations if the blob store's volume was unmounted

Tier 2. It has no case.

**How it showed.** An independent review put an empty folder in the place of a running cluster's blob store. `accept-data-loss` then succeeded, and a revoked token could land again. `token revoke` also succeeded, but wrote its copy beneath the mount point.

**Cause.** Only the calls for objects looked for the subfolder `founders`. [The copies of revocations](accepted-data-loss-undoes-a-revocation.md) are named values, so a bare mount point passed for a store without revocations.

**Fix.** A node looks for that subfolder before and after it reads, writes or lists named values. Both commands now exit 75 while the volume is unmounted.

**Test.** `a_node_neither_reads_nor_writes_named_values_beneath_a_bare_mount_point` in `crates/core/store/tests/store/blob.rs`. Its first assertion, about the listing, failed without the fix.

**Attempt to break it.** An independent review put an empty folder in the place of a running cluster's store. `token revoke` exited 75 and wrote nothing there, and succeeded once the store was back.

**Cost.** None.
