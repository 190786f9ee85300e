# A draft of a few kilobytes waited behind the backlog of landed contents

Tier 2. Cases: `draft-save-waits-behind-the-backlog`.

**How it showed.** On a slow bucket, after lands of 3,000 files, a draft of 1 KB was saved and one of 8 KB got 503.

**Cause.** Staging had its own queue only for plain writes. Every object over 3,071 bytes is written in parts, and those writes shared one queue.

**Fix.** Staging has its own queue for multipart writes too.

**Test.** `a_staged_multipart_write_does_not_queue_behind_landed_ones` in `crates/core/store/src/blob/mod.rs`. It failed without the fix.

**Attempt to break it.** An independent review ran the case with other saves in place of the lands. One save of 1,000 files did no harm, but [eight of them at once did](draft-save-waits-behind-another-tokens-saves.md).

**Cost.** A replica may have more requests open at the blob store at once.

**The case today.** Its small S3 server cannot list keys, and a replica now lists `positions/` before it starts, so the case can no longer tell. A copy whose server also answers listings holds at 58f052e. Somebody else has compared the two. The copy adds one branch, which answers a listing at once with the stored keys under its prefix. The delays, the load and the verdict are the same, and so are the shared modules. At a0f6f1e, both the case and the copy show the bug. At 90c934e0, the copy holds, and the case cannot start its cluster.
