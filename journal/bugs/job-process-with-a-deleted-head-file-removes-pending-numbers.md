# A process whose head file had been deleted removed the pending numbers of the new file

Tier 2. It has no case.

**How it showed.** It was found by reading. A process ran on after the folder `heads` had been deleted. A later command [saved a pending number](job-stopped-command-blocks-the-machine.md), and the first process removed it. The machine's head could then go back.

**Cause.** The process found the pending numbers by their path, and moved them into the deleted file that it still had open.

**Fix.** A process removes pending numbers only while its file is the one beside their folder.

**Test.** `a_process_whose_file_was_deleted_leaves_the_pending_numbers_of_the_new_file_alone` in `crates/client/client/src/floor.rs`. It failed without the fix.

**Attempt to break it.** A review ran the test with the file moved aside instead of deleted, and the number was lost again. The first fix had only checked that the file still had a name. `a_process_whose_file_was_moved_leaves_the_pending_numbers_of_the_new_file_alone` failed with that fix. A second review read the present check, and found no fault. It comes after the listing of the numbers, so a file that is in place then was also in place when they were written, unless it was moved away and back.

**Cost.** There are two more system calls while numbers are pending.
