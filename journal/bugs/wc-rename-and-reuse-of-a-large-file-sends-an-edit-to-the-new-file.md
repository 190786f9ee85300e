# The successor of a large file got its edit

Tier 1. An independent test of the clients found it.

**How it showed.** One land moved and edited a table of 2 MB, and began another under its name. A new row of the old table landed in the new one.

**Cause.** Files of over 1 MiB were not compared, although a working copy merges up to 16 MiB.

**Fix.** A working copy compares those too. The server reads none, and takes a file to be in doubt if its change has such a file of a similar size.

**Cost.** A merge of a large text fetches the land's other files of a similar size. A merge of a large binary file fetches none.

**Test.** `a_large_file_that_is_renamed_leaves_no_edit_to_its_successor` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
