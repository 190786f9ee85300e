# `--method overlay` gave files the job's group in a set-group-id folder

Tier 2. Cases: `job-explicit-overlay-lacks-the-group-of-its-folder`. Found by an independent test of the clients.

**How it showed.** A member of the folder's group could not read the checkout.

**Cause.** An overlay's files and folders are made in the node cache, and inherit nothing from the job's folder. Only the other methods avoided an overlay there.

**Fix.** Such a folder gets plain files with every method, and `--method overlay` warns of that. A refusal would have broken jobs that work today. An idmapped lower layer could change the group, but could give neither the set-group-id bit nor an ACL.

**Cost.** Those checkouts take as long as plain ones.

**Test.** `files_get_the_group_of_a_folder_with_the_set_group_id_bit` in `crates/cli/tests/e2e/next_job.rs`. It failed before the fix.
