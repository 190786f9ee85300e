# A secret landed if its moved folder had a similar successor

Tier 1. An independent test of working copies found it.

**How it showed.** After `mv app legacy` and a new `app/server.py` like the old one, the file `legacy/local.env` landed.

**Cause.** Only a renamed tracked file could show that a folder had moved, and this one looked copied.

**Fix.** Such a file now counts as moved if the folder at its old path is new. Each scan also [records the identities of ignored entries](../420-identities-of-ignored-files.md).

**Cost.** A copy of an edited file into an older folder passes for a move. A commit then refuses a new file there if a rule would hide it beside the original.

**Test.** `a_moved_secret_is_in_doubt_although_its_folder_has_a_similar_successor` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
