# A save was acknowledged although the blob store had damaged its contents

Tier 2. Cases: `draft-save-is-acknowledged-without-its-contents`.

**How it showed.** The blob store damaged a staged content. Two further saves carried the bytes and got 200, but stored nothing, and the submit still failed.

**Cause.** A replica skipped every object that it remembered having staged, and never forgot one. It also told working copies from that memory not to send the bytes.

**Fix.** Before a replica skips an object that a request carries, it reads the staged copy, and writes the object again if that copy is lost or damaged. It tells a working copy to send every blob that it could not read intact. A search that misses a blob also makes the replica forget it. If the blob store does not answer within a second, a carried object that was durably staged is still skipped, so that a slow store cannot stop every retry.

**Test.** `every_replica_stages_a_content_again_that_the_store_has_damaged` in `crates/server/node/tests/replicas/staging.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found only the gap on a slow store that is stated above.

**Cost.** Saving a draft again reads its staged contents from the blob store. A working copy sends again those that could not be read within a second.
