# `land --upload-all` reported success and did not repair a large file

Tier 1. Cases: `log-upload-all-does-not-repair-a-large-file`.

**How it showed.** The land succeeded and `verify` exited 0. Once the uploads had expired, the file was unreadable again.

**Cause.** The file's chunk list had landed before, so the replica never sought its chunks. The land therefore did not name the uploads that held them, and those expired without being stored.

**Fix.** While a chunk list is in an upload that is not stored yet, the replica seeks its chunks, whether or not the file has landed before.

**Test.** `uploading_all_of_a_large_file_repairs_a_chunk_that_the_store_has_lost` in `crates/server/node/tests/replicas/contents.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and found nothing.

**Cost.** One lookup for each chunk of a large file that is sent again.
