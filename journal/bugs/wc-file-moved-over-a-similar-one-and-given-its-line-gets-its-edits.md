# A file that was moved over a similar one, and given its line, got its edits

Tier 1, and caused by [an earlier fix](wc-promoting-a-version-between-similar-files-makes-a-conflict.md). An independent test of working copies found it.

**How it showed.** One land moved `next` over `live`, corrected the line with its name, and wrote a new `next`. An edit of the old `live` merged into the moved file.

**Cause.** The rule had an exception for two files of which one keeps a line of its own. It was meant for a version that passes from staging to production, which gives the same contents.

**Fix.** [The exception is gone](../394-one-pass-over-a-change.md), because the identity is in doubt.

**Cost.** Such a promotion conflicts with other edits again, if more lines pass between the files than tell them apart.

**Test.** `similar_files_pass_lines_on_only_if_they_keep_as_many_of_their_own` in `crates/client/working-copy/tests/working_copy/identity.rs`.
