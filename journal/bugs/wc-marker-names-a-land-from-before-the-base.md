# A conflict marker named a land from before the base

Tier 4. The random test `any_work_can_be_pulled_over_and_landed` found it, with the seed 3367973517581798905.

**How it showed.** The user renamed a file, and somebody else landed a new file under the new name. The marker named the last land of the old name, which the user's base already had.
A mount and a plain checkout could write different markers, because a mount looks for uncommitted renames in more cases.

**Cause.** The label of a renamed file always came from the history of its old name.

**Fix.** If no land since the base has changed the old name, and one has changed the new name, the label comes from the new name.

**Cost.** One more request for such a conflict.

**Test.** `a_marker_names_the_land_that_took_the_new_name_of_our_file` in `crates/client/working-copy/tests/working_copy/identity.rs`.
