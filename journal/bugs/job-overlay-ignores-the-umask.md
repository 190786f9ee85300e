# An overlay ignored the job's umask

Tier 2. Cases: `job-overlay-ignores-the-umask`.

**How it showed.** A job with the umask 077 got files with the mode 644, which another user could read.

**Cause.** The image had fixed modes, and the node cache never learned the umask.

**Fix.** `BeginCheckout` carries the umask, and the image applies its bits for the group and for others. A resume takes the umask from the mode of
`.trunkline/layers`, so it also holds for older checkouts. If the node cache is too old to apply a strict umask, the command writes plain files.

**Test.** `an_overlay_has_the_umask_of_its_job_even_after_a_resume` in `crates/cli/tests/e2e/containers/mod.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** The call and its reply each gain an optional field. With a strict umask and a node cache at a0f6f1e, `--method overlay` fails, and a resume
still ignores the umask.
