# Nothing told an administrator that a POLICY file had no effect

Tier 2. Cases: none.

**How it showed.** A `POLICY` file that old nodes had landed looked like any other after the upgrade, and anybody could still land in its folder.

**Cause.** A policy is in force only if the header of its land holds its text. An old replica does not write that, and no command compared the files with the headers.

**Fix.** `trunkline verify` already reads every land, and now names each `POLICY` file at the head that is not in force. The guide to upgrades says to run it. Such a file still does not bind, because [anybody could have planted it](../090-judging-lands-by-policy.md) before the upgrade.

**Test.** `a_file_named_policy_from_before_the_upgrade_binds_only_once_it_lands_again` in `crates/cli/tests/e2e/upgrades/rolling.rs`. It failed without the fix.

**Attempt to break it.** A second review read the fix and its test, and found nothing. The test only gained assertions.

**Cost.** The JSON of `verify` has the field `policies_without_effect` if there are such files.
