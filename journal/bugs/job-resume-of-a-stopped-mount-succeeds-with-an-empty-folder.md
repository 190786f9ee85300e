# `checkout --resume` of a stopped mount succeeded with an empty folder

Tier 3. Cases: `job-resume-of-a-stopped-mount-succeeds-with-an-empty-folder`. Found by an independent test of the clients.

**How it showed.** After the node cache had stopped, the command printed "Resumed", and the folder held only `.trunkline`.

**Cause.** Every working copy that is no dormant overlay was accepted as it was.

**Fix.** The command mounts it again, as every command in a working copy does.

**Cost.** None.

**Test.** `a_resume_brings_back_a_mount_that_has_stopped` in `crates/cli/tests/e2e/next_job.rs`.
