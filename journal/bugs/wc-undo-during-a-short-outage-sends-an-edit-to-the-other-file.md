# An undo during an outage sent an edit to the other file

Tier 1. An independent test of working copies found it.

**How it showed.** `undo` of a pull that had swapped and edited two files left an edit in the wrong one.

**Cause.** Without the cluster, `undo` saw only exact swaps and new names.

**Fix.** An edited file is then in doubt whenever the pull has changed it and any other file.

**Cost.** Such an offline `undo` makes a conflict of edits that would have merged.

**Test.** `an_offline_undo_of_an_edited_swap_leaves_no_edit_to_the_other_file` in `crates/client/working-copy/tests/working_copy/identity.rs`.
