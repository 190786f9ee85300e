# `git pull --rebase` after a restore dropped the commits that the backup lacked

Tier 1. Cases: `git-pull-after-a-restore-drops-commits`.

**How it showed.** A restore lost a pushed commit. With a new token, `git pull --rebase` exited 0 and dropped the commit and its file from the clone.

**Cause.** The restored gateway offered an older head at the same URL, and Git took the commit for one that had been withdrawn. Git fetches nothing in that case, so the gateway cannot see it in the negotiation.

**Fix.** `git-url` gives the trunk id as the URL's user name. The gateway refuses the id of another trunk, and says how to keep the commits.

**Test.** `a_clone_from_before_a_restore_is_refused_and_keeps_its_commits` in `crates/cli/tests/e2e/git_gateway/node.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review [extended the fix to `accept-data-loss`](git-pull-after-a-loss-of-data-drops-commits.md), and to the clone command that `up` prints, which still had the user name `git`. A second review [extended it to every other URL](git-pull-with-another-user-name-drops-commits.md).

**Cost.** After a restore, each such clone needs a new URL, and not only a new token.
