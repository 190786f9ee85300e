# A pull beside a program that was writing left every command failing

Tier 3. Cases: `wc-pull-beside-a-writer-breaks-every-command`.

**How it showed.** With a program appending to five files, `pull` exited 75. After the program had stopped, every command still failed with "there is no object".

**Cause.** The plan hashed a file, stored it a moment later, and saved the earlier hash as the step's old version. If the file changed in between, that version existed nowhere, and the next merge needed it.

**Fix.** The step saves the version that was stored. A pull that gives up on such a file now names it, and exits 75.

**Test.** `a_pull_beside_a_steady_writer_is_finished_once_the_writer_stops` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
