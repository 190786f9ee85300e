# An ignored secret landed if its moved folder was made again

Tier 1. An independent test of the clients found it.

**How it showed.** After `mv app legacy` and a new file in `app`, the formerly ignored `legacy/local.env` landed. So it did after `mv app/* src`, and after a commit of the move by name.

**Cause.** The search followed only folders that were gone from the disk, and only uncommitted renames.

**Fix.** The search follows the folders of every rename, and of a rewritten file that has kept its name. A commit that leaves such a file out keeps it hidden until the user tracks it.

**Cost.** If you move a file, a new file beside it needs a commit by name if a rule of the old folder would hide it.

**Test.** `a_secret_does_not_land_however_its_folder_moves` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
