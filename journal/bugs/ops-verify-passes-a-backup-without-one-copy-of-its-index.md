# `verify` passed a backup that had lost one copy of its index

Tier 3. An independent test of the operator's tools suspected it, and the test below reproduced it.

**How it showed.** After `backup.json` was deleted, `verify --backup` exited 0. It did report a damaged copy.

**Cause.** A missing copy was never counted as damage, because the earliest backups have only `backup.json`.

**Fix.** `backup.json` is written first, so its absence is always damage. An empty folder `index` is damage if `backup.json` has a checksum and names anything, because a first run saves both copies of an empty index before it goes on.

**Cost.** None.

**Test.** `a_missing_copy_of_a_backups_index_is_found_and_written_again`.
