# An old node's refusal ended a call that a new node was still working on

**Tier** 3. **Found by** a test that failed once on an overloaded machine.

**How it showed.** During an upgrade, `backup` had the addresses of an old and a new cache. The new one missed a probe, the old one refused the call as unsupported, and the command exited with 75 at once.

**Cause.** After such a refusal the client gave up, although its first attempt was still running.

**Fix.** The client waits for an attempt at a node that is still alive, as it does after its deadline.

**Cost.** If the only new node hangs, the error comes after at least half of the call's deadline.

**Test.** `a_backup_takes_no_record_from_an_old_cache_beside_a_new_one` now pauses the new cache for a second.

**What stays open.** If the new cache already counts as down when a call begins, the call goes only to the old one, and is refused (`mix-backup-is-refused-while-the-only-new-cache-pauses`). A first form of the test showed that in about half of its runs.
