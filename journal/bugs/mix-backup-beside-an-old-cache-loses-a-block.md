# A backup beside an old cache lost a block

**Tier** 1. **Found by** an independent test of votes, names and restores.

**How it showed.** One of a region's two caches still ran 0.2.0. Most backups exited with 0 and lacked the accounts of votes, so a restore lost a renamed owner's block.

**Cause.** Only one call of a backup checked the cache's version. The other calls could go to the old cache, which drops the fields that it does not know.

**Fix.** Once a backup has seen feature level 6, each of its calls for records demands protocol version 7. An old cache refuses those, and the client tries the next node. Any node may still serve contents.

**Cost.** A run with an admin token reads the hooks twice.

**Test.** `a_backup_takes_no_record_from_an_old_cache_beside_a_new_one`.
