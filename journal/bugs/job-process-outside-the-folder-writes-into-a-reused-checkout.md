# A process outside the folder wrote into a reused checkout

Tier 1. An independent test of the clients found it. One part is fixed, and no program can fix the rest.

**How it showed.** A job left a process that had the checkout's path as an argument, and nothing open there. After `checkout --reuse` it wrote a file, which the next job landed.

**Cause.** [The search for leftover processes](job-last-jobs-process-writes-into-a-reused-checkout.md) looked only at current folders and open files.

**Fix.** The search also reads the arguments of each process that is newer than the last checkout. That finds a watcher or a build server that was given the folder's absolute path.
A process does not count if it is newer than the command, or shares an ancestor with it that is newer than the last checkout. Those belong to the next job.

**What cannot be fixed.** Take two runs with the same processes and the same system calls. In one, a shell that writes `DIR/output` is left from the last job. In the other, it is the next job's helper, and its file must land.
The runs differ only in what the user means, so no command can treat them differently. These ways were weighed too:

| Way | Why it fails |
|---|---|
| Give the next job a new folder or mount under the same path | The process opens the path afresh |
| Record the session or control group of the last checkout | A runner may give all its jobs the same ones, and the case did. A person's two terminals have different ones |
| Land only the files that the next job's processes have written | Nothing says which processes those are. A shared build server writes for the next job too |

Only the runner knows where a job ends. It must end the job's processes, or give each job its own user or container. [The limitations](../../docs/limitations.md) say so.

**Cost.** A reuse is also refused beside a harmless process that names the folder, if it began after the last checkout.

**Test.** `reuse_is_refused_while_a_process_of_the_last_job_has_the_folder_as_an_argument` in `crates/cli/tests/e2e/working_copy/reusing.rs`.
