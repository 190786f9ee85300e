# A process that named the folder through a symlink wrote into a reused checkout

Tier 1. An independent test of working copies found it.

**How it showed.** `checkout --reuse` overlooked a process whose argument led into the folder through a symlink.

**Cause.** The text of the argument was compared with the real path.

**Fix.** Each absolute argument is resolved first.

**Cost.** A few system calls for each argument of a process that is newer than the checkout.

**Test.** `reuse_is_refused_while_a_process_names_the_folder_through_a_symlink` in `crates/cli/tests/e2e/working_copy/reusing.rs`.
