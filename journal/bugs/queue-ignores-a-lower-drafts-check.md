# The queue ignored the result of a check that only a lower draft required

Tier 2. It has no case, and was in no release.

**How it showed.** In a random run with stacks over three folders, each with its own check, 29 entries stood still. The first said that a check must pass on its candidate, although the runner had reported just that.

**Cause.** A result on a candidate is reported on the top draft, and was kept only if that draft's own files required the check.

**Fix.** For a candidate, the files of the whole entry decide whether a check is required, and who may report it.

**Test.** `a_folders_hook_gets_every_run_of_the_folders_check` in `crates/cli/tests/e2e/hooks.rs` lands such a stack.
