# A rebase across a land of many new files times out (open)

Tier 3, and new since 0.2.0. An independent test of the fixes of renames found it.

**How it showed.** One land added 10,000 files and edited 300 that a draft also edits. `draft rebase` exited with code 75 each time.

**Cause.** `may_be_mixed_up` reads and compares all added files again for each contested file.

**Why it stays.** Comparing fewer files [sent edits into the wrong file](../373-which-files-are-compared.md), which is worse. The fix that is left to try reads each batch once for all contested files.

**Test.** The case of the same name in `tools/cases`.
