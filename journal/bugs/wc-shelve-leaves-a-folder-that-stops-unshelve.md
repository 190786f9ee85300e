# `shelve` left a folder behind that stopped `unshelve`

**Who found it.** Seed 950166 of the search for lost work. The seed did not fail again, but the steps below give the same outcome.

**How it showed.** The user replaced a file by a folder that also held an ignored file. After `shelve`, that file was in `NAME~local`, and `unshelve` refused.

**Cause.** `shelve` must move the folder aside to restore the base's file. The conflict that notes this counted as work in the way.

**Fix.** `unshelve` accepts such a conflict, and moves the files back if the shelf makes room for them.

**Cost.** None.

**Test.** `unshelve_brings_back_the_ignored_files_that_shelve_had_to_move_aside` in `crates/client/working-copy/tests/working_copy/moves.rs`.
