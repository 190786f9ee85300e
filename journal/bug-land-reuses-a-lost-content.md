# A rename or a submit named a content that the blob store had lost (open)

Tier 2. Cases: `log-rename-of-a-lost-content-while-the-store-is-down`.

**How it showed.** A rename of a file whose content the blob store had lost was acknowledged, and the file was unreadable. A draft that sent the lost content again only staged it, and its submit did not store it for good.

**Cause.** The replica accepted a content that came without bytes on the word of its own records.

**Fix.** A land now reads each such content from the blob store, with the chunks of a large file. It takes an absent or damaged one from staging, or else is refused with the advice to use `--upload-all`. The search ends after 1 s, or when the blob store fails. So the bug remains while the blob store is down, and for the part of a large change that was not read in time. A refusal there would break the promise that lands go on without the blob store.

**Test.** `a_land_cannot_name_a_content_that_the_store_has_lost_or_damaged` and `a_land_takes_a_content_that_the_store_has_lost_from_staging` in `crates/server/node/tests/replicas/contents.rs`. Both failed without the fix, when they still made only one land each. The case shows what remains.

**Attempt to break it.** An independent review renamed 700 stored files while the blob store's folder was missing, while it was an empty mount point, and 25 times while every read of those files hung. Every rename landed, most of the hung ones after about 1.2 s and the slowest after 3.1 s. Lands of new files went on at all three replicas.

**Cost.** A land that reuses stored contents reads them, which takes up to 1 s. A lost file cannot be renamed until it is repaired.
