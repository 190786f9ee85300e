# A hook with a path missed runs of its folder's check

Tier 2. It has no case, and was in no release.

**How it showed.** The guide's runner, with `--on run --path app`, never heard of two runs that a hook without a path got. A queued stack that touched `app` only in a lower draft stayed in `testing`. A draft that changed the root's `POLICY` needed the check of `app`, which nobody ran.
Also, `--path 'app/*'`, `--path :/app` and a path with a final carriage return were accepted, and matched no land or draft.

**Cause.** The filter looked only at the files of the event's own version. But a candidate's runs are for the whole stack, and a change of a policy needs the checks of each policy beneath it.

**Fix.** A `run` also passes the filter in those two cases. `hook add` refuses the mistyped paths.

**Test.** `a_folders_hook_gets_every_run_of_the_folders_check` in `crates/cli/tests/e2e/hooks.rs`.
