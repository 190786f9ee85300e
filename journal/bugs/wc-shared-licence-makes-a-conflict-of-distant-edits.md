# A shared licence made a conflict of distant edits

Tier 3. An independent test of working copies found it.

**How it showed.** A land extended a small module, and added a file with only the licence. An edit of the module conflicted.

**Cause.** Counting comments, the old module was as close to the new file as to its own new version.

**Fix.** Texts that are alike only with their comments count if they share more lines than the file's own versions do.

**Cost.** None.

**Test.** `a_shared_licence_makes_no_conflict` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
