# The trunk's ignore rules did not apply outside a checkout's paths

Tier 1. Cases: `wc-paths-remove-makes-ignored-files-land`, `wc-file-outside-the-paths-lands-although-ignored`.

**How it showed.** `land -m` landed `service/.env`, which the trunk's `service/.gitignore` ignores. The folder had never been among the checkout's paths, or `paths remove` had taken it out.

**Cause.** A checkout fetched the base's rules only for the folders above its paths.

**Fix.** A scan fetches the base's `.gitignore` for every folder outside the paths that it enters, up to 1,000 folders in a request. If that fails, new files must be named, as before. A pull watches the rules of those folders too.

**Test.** `the_trunks_rules_apply_outside_a_checkouts_paths` in `crates/cli/tests/e2e/working_copy/ignoring.rs`. It failed without the fix.

**Attempt to break it.** An independent review removed a rule outside a checkout's paths with `backout` and with `draft take`. The ignored file stayed hidden.

**Cost.** The first scan of a new folder outside a checkout's paths needs the cluster. Offline, `commit` then takes new files only by name. A pull lists the folders outside the paths.
