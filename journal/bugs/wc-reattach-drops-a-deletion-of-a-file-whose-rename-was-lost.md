# A reattach dropped the deletion of a file whose rename was lost

**Who found it.** An independent test of working copies.

**How it showed.** The commit landed without its deletion, and the file lived on under its older name.

**Cause.** The new trunk lacked the path, so the deletion seemed to have landed.

**Fix.** Such a deletion is a conflict unless the new trunk has deleted the file too, or is seen to have no file that the lost base lacked. A move of such a file is a conflict unless the checkout has all paths, and none of its further files resembles the moved one.

**Cost.** In a mount or a partial checkout, the deletion or move of a file that a lost land had added needs a `resolve`.

**Test.** `the_deletion_or_move_of_a_file_whose_rename_was_lost_is_a_conflict` in `crates/client/working-copy/tests/working_copy/identity.rs`.
