# The example runner passed a project that it never tested

**Found by** an independent test of everyday work.

**How it showed.** Two projects each required `test`. The runner of `app/` passed a draft that broke `billing/`.

**Cause.** The script selected runs by the check's name alone.

**Fix.** It reports nothing if a file outside its paths lies beneath a `POLICY` that has the check. The guides ask for a name for each project. The server cannot refuse such a result, because a guard may rightly omit the policy's folder.

**Cost.** A draft of two projects that share a check's name gets no result. The script finds the name with a regular expression, and not with a TOML parser.

**Test.** `the_draft_runner_passes_no_draft_that_needs_its_check_for_another_project`.
