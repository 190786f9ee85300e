# The last job's process wrote into a reused checkout

Tier 1. Cases: `job-last-jobs-process-writes-into-a-reused-checkout`. Found by an independent test of the clients.

**How it showed.** A process that a job had left behind wrote a file by its path after `checkout --reuse`, and the next job landed that file.

**Cause.** The folder keeps its path and its owner, so whoever could write there still can.

**Fix.** `--reuse` refuses while another process has its current folder or an open file in the folder, and names it (`leftovers.rs`). The command's ancestors do not count, nor do the children of a shell of its own that is in the folder.
Neither do processes that are older than the last checkout, or those of a newer container. Killing was rejected, because the process may be a person's editor.
A process that holds nothing in the folder looks like any other process of that user, so no command can find it. Nor can it find the processes that the kernel hides.

**Cost.** One pass over `/proc` for each reuse, and a wait of 2 s before a refusal. A runner that leaves processes in the folder must now end them.

**Test.** `reuse_is_refused_while_a_process_of_the_last_job_uses_the_folder` in `crates/cli/tests/e2e/working_copy/reusing.rs`. It failed before the fix.
