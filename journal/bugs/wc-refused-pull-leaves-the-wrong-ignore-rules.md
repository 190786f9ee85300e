# A refused pull left another base's ignore rules in force

Tier 1. Cases: `wc-refused-pull-leaves-the-wrong-ignore-rules`.

**How it showed.** After `pull --to 1` was refused, `status` listed the ignored `app/.env`, and `land -m` landed it.

**Cause.** The cache of the rules outside a checkout's paths did not say which base it belonged to. A scan during the pull filled it from the new base, and the pull then failed.

**Fix.** The cache holds each text under the id of its base and under its path, so neither a kill nor a change of the checkout's paths can make it wrong. A pull copies the unchanged rules to the new id, and keeps those of the old one, so a later offline `commit` has them in either case.

**Test.** `a_refused_pull_leaves_the_rules_of_the_base_in_force` in `crates/cli/tests/e2e/working_copy/ignoring.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** The cache has a new layout, so the rules are fetched once more after an upgrade.
