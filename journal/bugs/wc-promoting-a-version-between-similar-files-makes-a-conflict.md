# Promoting a version between similar files made a conflict

This fix was taken back, because it [sent an edit into the wrong file](wc-file-moved-over-a-similar-one-and-given-its-line-gets-its-edits.md).

**Who found it.** An independent test of working copies.

**How it showed.** One land moved `staging` from version 2 to 3, and `production` from 1 to 2. An edit of a distant line of `production` conflicted.

**Cause.** The new `production` was closer to the old `staging` than to its own old version.

**Fix.** That is no sign of a move if both files resemble their old versions, and one keeps a line that the other lacks in both versions. An exact copy and a swap still conflict.

**Cost.** See [the choice of files to compare](../373-which-files-are-compared.md).

**Test.** `similar_files_pass_lines_on_only_if_they_keep_as_many_of_their_own` in `crates/client/working-copy/tests/working_copy/identity.rs`.
