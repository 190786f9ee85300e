# A record that was on its way made the blob store's folder again, after that folder had gone

Tier 1. It has no case.

**How it showed.** `a_rename_lands_with_its_content_while_the_blob_store_is_down` failed once on a busy machine. That test moves the blob store's folder away and back, and the replica never stored anything again. We did not see the folder in that run, but the cause below has this effect, because `mv` then puts the blob store inside the new folder.

**Cause.** A single replica stores [a record of its position](former-only-voter-leads-alone.md) within a second of each land. The put checked that the folder was there, and then used a client that creates every missing parent folder. If the folder went in between, it came back with only `positions/` in it. The put was not acknowledged, so nothing was lost.

**Fix.** A node writes named values to a folder as it writes contents. It creates only subfolders, and never the blob store's own folder.

**Test.** `named_values_that_are_on_their_way_do_not_make_a_vanished_folder_again` in `crates/core/store/tests/store/blob.rs`. It failed without the fix.

**Attempt to break it.** A review read the new writer, and ran clusters of one and three replicas whose blob store was deleted and made anew. It found [that the writer needed a subfolder which such a store lacks](a-new-store-folder-takes-no-writes.md).

**Cost.** Such a put also syncs each folder above its file, and shares its threads with the contents.
