# `pick` took doubt for proof that a branch had a newer file

**Who found it.** An independent test of working copies.

**How it showed.** The trunk had replaced `conf` and fixed the new file. A branch had copied and edited the old one. `pick` merged the fix into it.

**Cause.** If the old file might have left its name on the branch, whatever had that name counted as the trunk's new file. A third file passed too, as did the old file if the branch had got it by a pick.

**Fix.** The branch's file must also have had one of the contents that the trunk's new file has had.

**Cost.** Two more reads of history for each such file. A backport of the new file that never equalled it gets a conflict.

**Test.** `a_pick_needs_proof_that_the_tip_has_the_newer_file_of_a_name` in `crates/client/working-copy/tests/working_copy/identity.rs`.
