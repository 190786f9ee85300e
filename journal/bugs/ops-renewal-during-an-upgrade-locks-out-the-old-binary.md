# The new `init` locked the old program out during an upgrade

Tier 3. Cases: `ops-renewal-during-an-upgrade-locks-out-the-old-binary`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `init` of 0.2.0, `cluster restart` of 0.1.0 failed on an unknown setting.

**Cause.** `init` writes settings at their defaults, and a description with an unknown setting is refused.

**Fix.** Release 0.1.0 is no longer supported beside this one, and the description has gained no setting since 0.2.0. New facts go into the nodes' configurations, where an unknown setting is only a warning. So no code changed, and a test now keeps it so.

**Cost.** A later setting of the description must be left out while it has its default.

**Test.** `the_old_program_runs_a_folder_that_the_new_one_has_rewritten` in `crates/cli/tests/e2e/upgrades/rolling.rs`.
