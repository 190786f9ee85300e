# The refused submit of a very large draft left its contents in the blob store for good (open)

Tier 3. Cases: `draft-refused-submit-leaves-bytes-for-good`.

**How it showed.** With `upload_backlog_bytes_max` lowered to 32 MiB, an owner blocked a draft of 100 MB during its submit. After the draft had expired, its contents were still under permanent keys. At the default settings this takes a land of over 1 GiB. It wastes space, and loses nothing.

**Cause.** A land of over a quarter of `upload_backlog_bytes_max` copies its staged contents to their permanent keys before its verdict (`store_for_good`). [Nothing ever deletes a permanent key](../094-staging-and-garbage.md).

**Fix.** None. We tried to send such a land through the log like any other, because the log drops the contents of a refused land. The submit of 100 MB then never finished: its own uploads were moved back to staging, and 39 attempts in 92 s did not land it. Without that change it landed at the first attempt. We did not build the two other designs, because each puts landed bytes at risk.

- Deleting the copies after a refusal is unsafe. Another land may have reused a copy by then, or may have stored the same content. The blob store has no fencing, so a paused replica could also delete a copy after a later submit of the same draft has landed.
- The land could name its staged contents, and the leader could copy them after the verdict. Landed bytes would then exist only in staging for a while. The log would have to keep their week open, which needs a new feature level. Every reader of landed contents would have to look in staging, including the older regional caches that an upgrade leaves running. One mistake there deletes landed bytes, whereas today staging can be deleted by its keys alone.

Since [a deleted chunk returns under a new key](../270-keys-that-are-never-needed-again.md), a tombstone could delete the copies safely. We did not build that either. A trunk's tombstones hold about 30 GB of chunks in its whole life, so 30 refused submits by any writer would leave no room to purge a secret.

**Test.** Only the case.

**Attempt to break it.** There is no fix to break.

**Cost.** None.
