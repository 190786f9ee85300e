# An error called a released mount "/"

Tier 4. Found by a test of concurrent commands.

**How it showed.** A command whose mount was removed by `release --force` named its folder as `/`.

**Cause.** Messages take the name of an open folder from the kernel, which calls the root of a detached mount `/`.

**Fix.** Such a root is named `.`.

**Cost.** None.

**Test.** `a_root_that_has_lost_its_name_is_not_called_the_root_of_the_machine` in `crates/client/working-copy/src/error.rs`. It does not stage the race.
