# A rename or a submit named a content that the blob store had lost

Tier 2. Cases: `log-rename-of-a-lost-content-while-the-store-is-down`.

**How it showed.** A rename of a file whose content the blob store had lost was acknowledged, and the file was unreadable. A draft that sent the lost content again only staged it, and its submit did not store it for good.

**Cause.** The replica accepted a content that came without bytes on the word of its own records.

**Fix.** A land now reads each such content from the blob store, with the chunks of a large file. It takes an absent or damaged one from staging, or else is refused with the advice to use `--upload-all`. At first the search ended after 1 s, or when the blob store failed, and the land was then accepted unchecked. Now it reads everything. A long search pauses, and goes on when the request is sent again. If the blob store is down, the land gets a retryable error that asks for its contents, and `land` sends them from the machine's cache.

**Test.** `a_land_cannot_name_a_content_that_the_store_has_lost_or_damaged` and `a_land_takes_a_content_that_the_store_has_lost_from_staging` in `crates/server/node/tests/replicas/contents.rs`. Both failed without the fix, when they still made only one land each. `a_land_cannot_name_a_lost_content_while_the_store_is_down` is beside them. `a_rename_lands_with_its_content_while_the_blob_store_is_down` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs` failed against a binary that gave up the search. No test pauses a search. With the time of one attempt set to 0, a rename of 4,002 files landed after 13 pauses, and was refused once a chunk had been deleted.

**Attempt to break it.** An independent review ran twelve kinds of change while the blob store was down. Pushes and submits of renames [no longer landed](log-rename-waits-for-the-blob-store.md), which is mostly fixed. [A briefly damaged content ended a push](a-briefly-damaged-content-ends-a-push.md), which is fixed. The fault suite passed, also with Garage. `a_land_cannot_name_a_lost_content_while_the_store_is_down` failed when the search ignored the outage. For the first fix, an independent review renamed 700 stored files while the blob store's folder was missing, while it was an empty mount point, and 25 times while every read of those files hung. Every rename landed, most of the hung ones after about 1.2 s and the slowest after 3.1 s. Lands of new files went on at all three replicas.

**Cost.** A land that reuses stored contents reads them all, so renaming a large folder takes as long as reading it from the blob store. While the store is down, such a change waits if its sender has no copy, and so do an older command and some submits. Errors have a new field. A lost file cannot be renamed until it is repaired.
