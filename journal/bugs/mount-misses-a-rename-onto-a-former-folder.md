# A pull in a mount did not follow a file that had taken the name of a folder

Tier 1. Cases: none.

**How it showed.** `any_work_can_be_pulled_over_and_landed` failed by chance, as with the seed 14678579687514853968. The trunk had deleted a folder and renamed a file to its name. A checkout moved the user's edit to the new name, and a mount reported a conflict with a deletion.

**Cause.** A mount looks up the new name of a renamed file only if nothing is there, and it still showed the old folder.

**Fix.** A mount also follows the rename if the new name is an untouched folder. It pins that folder's files, so that the plan removes them as it does in a checkout.

**Test.** `an_edit_follows_a_file_that_has_taken_the_name_of_a_folder` in `crates/cli/tests/e2e/working_copy/pulling.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
