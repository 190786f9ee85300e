# `bypass` brought back a released folder

Tier 1. Case: `wc-bypass-brings-back-a-released-folder`.

**Found by** the test `random_pairs_of_commands`, which failed now and then with "a released working copy is back". An independent test of working copies traced it.

**How it showed.** `release --force` of a mount exited 0 while `bypass build` ran in it. `DIR/build` then existed, and both `release` and `mount` refused the folder.

**Cause.** `bypass` made its folder with `create_dir_all` and an absolute path. A forced release of a mount does not wait for the lock, so that call made the root again.

**Fix.** `bypass` makes its folders through the open root, as every other write of a command does. That fails once the mount has stopped. The snapshot of a refused command was also suspected, but writes only through the open root.

**Cost.** None.

**Test.** `a_bypass_does_not_bring_back_a_mount_that_is_released_meanwhile` in `crates/cli/tests/e2e/working_copy/releasing.rs`.
