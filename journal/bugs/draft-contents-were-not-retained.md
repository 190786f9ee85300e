# A blob store that acknowledges before it syncs lost the contents of saved drafts

Tier 2.

**How it showed.** After a power cut of such a store, reading or submitting a version that had just been saved failed. Only its author's working copy still had the files.

**Cause.** A save put its contents straight into staging, and believed the store's answer. Only the contents of lands [were retained and read back](../127-retain-and-read-back.md).
Uploads that overflowed their room took the same path, and a draft could rely on those copies too.

**Fix.** [Every staged content passes through the log](../180-drafts-go-through-the-log.md).

**Test.** `a_drafts_contents_survive_a_store_that_forgets_them_after_acknowledging_them` in `crates/server/node`.

**What is left.** Until the last replica of 0.1.0 has been upgraded, saves take the old path. So does the chunk list of a file above 14 GiB, which the default limits refuse.
