# Continuing a draft from a folder's clone dropped its other files

**Found by** an independent test of the Git connectors.

**How it showed.** A draft changed `app` and `lib`. It was amended in a clone of `app`, and landed without `lib`. Amending a stacked draft silently took in the draft beneath it.

**Cause.** The push saved the commit's changes, and never looked at the version that they replaced.

**Fix.** The push reads that version and the open drafts beneath it. It is refused if it would drop a change outside its folder, or if an amended fetched commit holds a lower draft's files. Carrying the other files over was rejected, because the commit may have another base.

**Cost.** A push from a folder reads the file list of each version that it replaces.

**Test.** `a_fetched_draft_neither_loses_files_in_other_folders_nor_takes_in_the_draft_beneath_it`
