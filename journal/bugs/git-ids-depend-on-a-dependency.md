# An update of a dependency could have changed existing Git ids

Tier 2. Cases: none.

**How it showed.** It was found by reading the code, and never showed.

**Cause.** `check_for_git` decides which files a derived tree holds, and it took its rules from the crate `gix-validate`.

**Fix.** The rules are now written out in `git_rules.rs`. They gave the same verdict as `gix-validate` 0.13.3 for every name of up to four of 31 awkward pieces.

**Test.** `the_rule_that_decides_git_ids_never_changes` in `crates/core/model/src/git_rules.rs` pins a hash of those verdicts.

**Attempt to break it.** An independent review compared the rules with the source of `gix-validate`, and landed 1,291 files with awkward names on a0f6f1e. The heads of four repositories kept their ids through an upgrade and a restore.

**Cost.** None.
