# A write through a file that was open during a pull was lost

Tier 1. It has no case.

**Found by** a review of the exceptions in the list of promises.

**How it showed.** A program opened a file, `pull` replaced the file, and the program then wrote. That write was nowhere.

**Cause.** The pull deleted the replaced file after a last look, although the program still had it open.

**Fix.** The kernel grants no read lease on a file that is open for writing. Such a file stays in `.trunkline/held-open`. A later command moves it to `displaced` if it has changed, and deletes it if it was closed unchanged. A mount replaces its untouched files by itself, and refuses the first write to such a file with `ESTALE`. Making a conflict at once was rejected: a child process that is just starting also holds the files of its parent for a moment.

**Cost.** Four more system calls for each replaced file. The time was not measured. The gap remains where no lease can be taken: on a network file system, and for another user's file.

**Test.** `a_write_through_a_file_that_was_open_during_a_pull_is_kept` in `crates/cli/tests/e2e/working_copy/repeating.rs`, and `a_write_to_a_file_that_was_open_during_a_pull_is_kept` in `crates/client/working-copy/tests/working_copy/going_back.rs`.
