# A moved secret landed after a pull had removed its old rule

Tier 1. An independent test of working copies found it.

**How it showed.** After `mv app service` and a pull that removed the rule `/app/local.env`, the file landed.

**Cause.** Uncovered files were noted only if an edit went away, but the rule shows the move too.

**Fix.** They are also noted whenever a command changes a rule.

**Cost.** Such a pull hides a wanted file that is in doubt, with a warning, until the user tracks it.

**Test.** `a_moved_secret_stays_hidden_when_a_pull_removes_its_old_rule` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
