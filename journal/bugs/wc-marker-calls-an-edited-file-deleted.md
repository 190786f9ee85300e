# A conflict marker called an edited file deleted

**Who found it.** An independent test of working copies.

**How it showed.** A user renamed a file that a land had copied and edited. The marker said that the land had deleted it.

**Cause.** A file whose identity is in doubt got the label of a deleted one.

**Fix.** If the new base has a file of that name, the marker says that it may have been replaced.

**Cost.** One request for each such conflict.

**Test.** `a_marker_does_not_call_a_file_deleted_that_is_only_in_doubt` in `crates/client/working-copy/tests/working_copy/identity.rs`.
