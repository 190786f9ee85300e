# A draft in many deleted folders stopped every list of drafts

**Tier** 2. **Found by** an independent test of the core. The check for new files in renamed folders brought it in, and no release has it.

**How it showed.** A draft added a file to each of 16,000 folders, and the trunk deleted them. Every list of drafts then ended in 503 after 60 s, and the work went on after the caller had left.

**Cause.** The check read the whole land once for each folder, and could not be cancelled.

**Fix.** Each land is read once. The search can be cancelled, has a limit, and counts towards the work that ends a page of the list. That list takes 0.5 s in a debug build. See [entry 475](../475-finding-a-renamed-folder-at-a-bounded-cost.md).

**Cost.** Beyond the limit, a deleted folder counts as renamed, so a draft with a new file there needs a pull and a save.

**Test.** `drafts_in_many_deleted_folders_are_listed_and_land` fails without the fix.
