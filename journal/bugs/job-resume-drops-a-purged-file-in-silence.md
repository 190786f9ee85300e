# `--resume` dropped a purged file in silence

Cases: `job-resume-drops-a-purged-file-in-silence`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** The file was missing after a resume, and `pull` then reported a conflict in it.

**Cause.** The new lower layer lacked a file that the working copy's base still listed.

**Fix.** The resume takes the file from the base, and names it.

**Cost.** None. If the command is killed just after the mount, the file shows as deleted until it is reverted.

**Test.** `a_resume_names_a_purged_file_and_does_not_take_it_for_deleted` in `crates/cli/tests/e2e/next_job.rs`.
