# Appending to the top `.gitignore` landed a secret

Tier 1. Case: `wc-appended-ignore-rule-lands-a-secret`.

**Found by** an independent test of working copies.

**How it showed.** In a checkout of `app`, `echo RULE >> .gitignore` made `app/.env` count as a new file.

**Cause.** The new file on disk replaced the base's rules, which the user had never seen.

**Fix.** Outside a checkout's paths, a file on disk adds to the base's rules.

**Cost.** None.

**Test.** `files_outside_a_checkouts_paths_are_not_replaced_unseen` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.
