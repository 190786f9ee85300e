# A reattach landed a file whose ignore rule was lost

Tier 1. Case: `wc-reattach-lands-a-file-whose-ignore-rule-was-lost`.

**Found by** an independent test of the clients after a restore.

**How it showed.** In a checkout of some paths, an ignored secret landed after `pull --reattach`.

**Cause.** The lost base's rules outside the checkout could not be fetched, and so seemed to hide nothing.

**Fix.** If those rules are unknown, each new file stays hidden, unless it is a renamed file or an operation has seen it. `pull` and `status` name such files.

**Cost.** The user must `track` the new files that are meant to land.

**Test.** `a_file_that_a_lost_rule_may_have_hidden_stays_hidden` in `crates/cli/tests/e2e/working_copy/restored.rs`.
