# An older bucket cancelled a waiting submit

Tier 3.

**Who found it.** An independent test of the servers under faults of the blob store.

**How it showed.** While an older copy of the only bucket stood in, the submit of a draft whose content the copy lacked got `400 invalid`, and a waiting submit was cancelled.

**Cause.** The search for a change's contents concluded that a content was absent without asking for the seal.

**Fix.** [An older copy counts as a store that is down](../480-an-older-bucket-counts-as-down.md). The refusal is retryable, and asks a client that has the content to send it. The search for the waived chunks of a purge also waits, instead of taking a chunk list for lost.

**Cost.** If the only store is a bucket, a change with a missing content is searched twice before it is refused.

**Test.** `a_content_that_an_older_bucket_lacks_is_absent_only_once_that_bucket_is_accepted` in `crates/server/node/tests/replicas/buckets.rs`.
