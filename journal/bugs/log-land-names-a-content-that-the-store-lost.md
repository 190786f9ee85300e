# A land did not send a content that the blob store had lost

Tier 2. Cases: `log-land-names-a-content-that-the-store-lost`.

**How it showed.** The blob store lost a chunk, and a user landed the same bytes under a new name. `land` exited 0 without sending the chunk, and the new file was unreadable.

**Cause.** The replica told the client which blobs to leave out from its own records alone.

**Fix.** The replica reads each such blob from the blob store, unless it still holds the blob itself. It asks for every blob of which no intact copy arrives within 3 s, so lands go on while the blob store is down.

**Test.** `landing_a_large_file_again_repairs_a_chunk_that_the_store_has_lost` in `crates/server/node/tests/replicas/contents.rs`.

**Attempt to break it.** An independent review found that a rename and a submit could still name a lost content. See [that bug](land-reuses-a-lost-content.md).

**Cost.** A large land or draft reads each reused blob from the blob store. While the blob store is down or very slow, those blobs are uploaded again, and count against the upload quota.
