# A committed file was lost when it followed its renamed folder

Tier 1, and new since 0.2.0. An independent test of the clients found it.

**How it showed.** The user moved a stranded `expected.log` to its new folder, as `status` advised. A rule hid it there, so `land` left it out, and `release` removed it.

**Cause.** The search for the new name of a conflicted file saw only files that are not ignored.

**Fix.** It also looks among the ignored files, as a commit does. The user must then track the file, or confirm the deletion by name.

**Cost.** Deleting a conflicted file beside an editor's backup needs a `resolve` by name.

**Test.** `a_conflicted_file_that_moves_to_an_ignored_name_is_not_taken_for_deleted` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
