# The quota counted each copy of a land, and missed a land whose verdict was unknown

Tier 3. It has no case.

**How it showed.** A token with room for nine lands sent each land to three replicas at once, and its fourth land was refused. Another token had room for two lands and landed three, because the first had been answered with `unavailable` and was committed later.

**Cause.** The log gave a copy the same reply as the land itself, so each replica charged its copy. A replica gave the charge back after every error, although `unavailable` leaves the verdict open.

**Fix.** From feature level 4 on, the log answers a later copy with `Outcome::LandedEarlier`, and that copy costs nothing. A land that ends in `unavailable` stays charged, as an upload does. Its charge is still given back if the replica knew no leader before or after the attempt, so retries during an outage stay free.

**Test.** `copies_of_a_land_that_are_sent_at_once_count_once_against_the_quota` and `a_land_with_an_unknown_verdict_counts_against_the_quota_unless_there_was_no_leader` in `crates/server/node/tests/replicas/contents.rs`. Both failed with the earlier rule for refunds put back. Each needs a race to go one way in order to show its bug, and passes if the race goes the other way.

**Attempt to break it.** We ran rolling upgrades from a0f6f1e and from 978f3a5 up to feature level 4. At each step we sent six copies of each land, and of each submit of a stack, at once. All copies got the same number. Of three different lands with one change id, only the one that landed was told so. We only read the rules for refunds. No test checked the level at which the new reply starts. `only_a_later_copy_of_a_land_is_told_so_and_only_from_feature_level_4_on` in `crates/server/state/tests/rule/log_entries.rs` now does, and failed with that level set to 3.

**Cost.** An attempt whose verdict is unknown, or whose writer hangs up, stays charged even if it does not land. If a change of leader makes a replica send an entry twice, the replica takes its own land for a copy, and that one land is free. Below feature level 4, copies are still charged.
