# A restore into an old admin folder kept the old keys

Tier 1. Cases: `git-restore-keeps-old-keys`.

**How it showed.** An operator moved `cluster.toml` out of the old admin folder, and restored into that folder. The new cluster had the old trunk id, and a revoked token landed a deletion. `init` in such a folder started a second, empty history in the same way.

**Cause.** A folder counted as new if it had no description, and the keys in it were then used for the new trunk.

**Fix.** `restore` refuses a folder that holds keys or a node's folder. `init` and `up` mark the keys that they make until the folder is complete, and write bootstrap files only for keys with that mark.

**Test.** `the_keys_of_an_earlier_cluster_start_no_second_history` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** An independent review found that a kill just before the mark's removal left the mark in a folder that `up` then ran, so the next change wrote bootstrap files for the running cluster. `up` and each change now finish such a folder first, and `a_cluster_whose_creation_was_killed_at_its_last_step_is_not_founded_again` failed without that. One way to a second history stays open, in the case `git-unused-node-folder-starts-a-second-history`: the folder that `init` wrote keeps its bootstrap files, and cannot know that a copy has run if the blob store is emptied too. A second review read that repair, and found no fault.

**Cost.** An `init` of a0f6f1e that was interrupted must be repeated in a new folder.
