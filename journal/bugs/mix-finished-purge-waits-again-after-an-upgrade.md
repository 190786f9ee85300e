# A finished purge waits again just after an upgrade

[Decision 500](../500-one-order-of-upgrade.md) has ended this bug, and its case is deleted.

**Tier** 4. **Found by** an independent test of mixed releases.

**How it shows.** A purge is done under 0.2.0. Just after a replica's upgrade, `purge status` says that it waits for the blob store, and gives the error of an attempt during that replica's start.

**Cause.** A store that lacks the mark of a finished erasure may be an older copy, so the status waits for another erasure. Release 0.2.0 wrote no such mark. The wait ends by itself with that erasure.

**Fix.** None has been built. An older copy from the time of 0.2.0 lacks the mark too, so excusing such a store could report `done` while it holds the secret.

**Test.** The case of this name in `tools/cases` shows the fault.
