# A new node deleted other files in its data folder

Tier 1. Cases: `git-node-deletes-foreign-folders`.

**How it showed.** With a data folder that held other files, a gateway deleted `git/project`, a cache deleted `objects/project`, and a replica deleted `log/project`.

**Cause.** Each node took everything in those subfolders for its own leftovers.

**Fix.** Gateways and caches delete only names of the form `TRUNKID-NUMBER`. A replica refuses a folder without a format mark if `log`, `state` or `derived` holds a name that no replica makes. It checks that before it writes anything.

**Test.** `no_node_deletes_files_in_its_data_folder_that_it_did_not_make` in `crates/cli/tests/e2e/local_cluster.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix and looked for other deletions of whole folders in the servers, and found nothing.

**Cost.** None.
