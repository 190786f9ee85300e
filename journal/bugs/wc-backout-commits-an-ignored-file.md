# `backout` merged an ignored file into its commit

Tier 1. It has no case.

**How it showed.** One land edited `.env`, and a later one deleted and ignored it. A user kept a `.env` of their own, with a secret, and backed out the first land. `backout` exited 0, and `land` put the secret on the trunk. The backout of a land that had added such a file deleted the user's file, or wrote conflict markers into it.

**Cause.** `backout` refuses if one of the land's paths has an edit, but an ignored file is no edit. The command merged the land's undoing into whatever was on disk, and tracked the result.

**Fix.** `backout` also refuses if the disk has a file at one of those paths and the tip has none, unless that file already is what the backout would write.

**Test.** `a_backout_takes_no_ignored_file_into_its_commit` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`. It failed before the fix was written.

**Attempt to break it.** A review ran backouts onto an ignored symlink, onto an ignored folder, onto an ignored file where a folder returns, and past a rename whose old name held an ignored file. No secret landed, and none was lost.

**Cost.** The user must move such a file away before the backout.
