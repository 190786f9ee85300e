# Removing a node deleted a folder named `data.old`

Tier 1. Cases: `git-removal-deletes-a-copy-named-old`.

**How it showed.** An operator kept a copy `data.old` beside a cache's data folder. `cluster drain-cache` deleted it.

**Cause.** The command renamed the data folder to that name, and first deleted whatever had it.

**Fix.** The data folder gets the first free name, such as `data.old-2`. Nothing is deleted, and the command prints the name.

**Test.** `a_removal_deletes_no_earlier_copy_of_the_data` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** An independent review removed a cache whose data folder is a mount point. Nothing was deleted, but the failed rename [blocked later commands](use-interrupted-removal-leaves-a-node-running.md).

**Cost.** Old data folders stay until the operator deletes them.
