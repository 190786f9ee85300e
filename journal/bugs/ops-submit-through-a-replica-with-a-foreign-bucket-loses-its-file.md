# A replica believed what it read from a foreign or retired bucket

Tier 1. An independent test of blob stores found it.

**How it showed.** A follower named another cluster's bucket, which held a draft's content. A submit through it was acknowledged, nobody copied the content, and the landed file vanished with its week of staging.
Through a replica with a retired bucket, `verify` and `backup` called sound contents lost.

**Cause.** Only puts and releases checked [the store's identity](../400-which-store-a-replica-trusts.md).

**Fix.** Lands, uploads and reads of objects check it first. The reads in `staged_blobs.rs`, `lost_contents.rs` and `returned_chunks.rs` do not check it themselves.

**Test.** `a_foreign_bucket_shows_neither_that_a_content_is_stored_nor_that_it_is_lost`. It was not run without the fix, but both scripts showed their bugs before it and held after it.
