# `land` in a copy of an old overlay's upper folder deleted every unchanged file

Tier 1. Cases: `wc-copy-of-an-old-upper-folder-deletes-every-file`.

**How it showed.** The upper folder of an overlay that a0f6f1e had made was rescued with `cp -r`. `land -m` in the copy exited 0, and deleted all unchanged files from the trunk.

**Cause.** Such a copy has the same bytes as a plain checkout whose other files were deleted, and a checkout without a marker counted as a plain one.

**Fix.** Plain checkouts now have a marker too. The marker of unsynced files counts as one, because only a plain checkout gets it. In a checkout with no marker, the first command makes a conflict of each missing file, and then marks the checkout as plain. `revert` restores such a file, and `resolve` confirms its deletion.

**Test.** `a_copy_of_an_upper_folder_without_any_marker_lands_no_deletion_that_is_not_confirmed` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`. It failed with the binary of 978f3a5.

**Attempt to break it.** Ran 18 commands as the first in a checkout that had no marker and lacked a folder, each followed by `land`. None landed the deletion. Read the paths by which a marker is written, also in a0f6f1e and 978f3a5, and found none that gives an overlay the marker of a plain checkout. The crate's test sandbox now writes the marker that a real checkout has, and checks as much as before.

**Cost.** If an older version has made and synced a plain checkout, the user must confirm the deletions that are uncommitted at the time of the upgrade. This happens once.
