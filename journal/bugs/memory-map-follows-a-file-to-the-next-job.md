# A memory map followed a file into the next job's checkout

Tier 2. It was found by letting jobs leave processes behind, and was never released.

**How it showed.** A process mapped a file through a bind mount of one folder of a checkout in memory, and closed its descriptor. The bind mount was detached with `umount --lazy`, and the checkout was released.
The next job inherited that file, and then saw the process's writes.

**Cause.** A detached mount is in no mount table. The node cache looked for its users only among descriptors and current folders.

**Fix.** It also reads the memory maps of every process. At first it skipped the processes that were older than the checkout, and one of those could still write into a later job's file.
Listing the descriptors and reading the maps of 876 processes took a script 0.12 s. A CI machine has far fewer processes.

**Test.** `a_process_that_a_job_left_behind_reaches_no_file_of_the_next_job` in `crates/client/checkout/tests/methods/lent.rs`.
