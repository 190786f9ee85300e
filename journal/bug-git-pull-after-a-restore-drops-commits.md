# `git pull --rebase` after a restore dropped the commits that the backup lacked

Tier 1. Cases: `git-pull-after-a-restore-drops-commits`.

**How it showed.** A restore lost a pushed commit. With a new token, `git pull --rebase` exited 0 and dropped the commit and its file from the clone.

**Cause.** The restored gateway offered an older head at the same URL, and Git took the commit for one that had been withdrawn. Git fetches nothing in that case, so the gateway cannot see it in the negotiation.

**Fix.** `git-url` gives the trunk id as the URL's user name. The gateway refuses the id of another trunk, and says how to keep the commits. A URL with another user name remains unprotected. The guide to backups gives the same advice for it.

**Test.** `a_clone_from_before_a_restore_is_refused_and_keeps_its_commits` in `crates/cli/tests/e2e/git_gateway/node.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review [extended the fix to `accept-data-loss`](bug-git-pull-after-a-loss-of-data-drops-commits.md), and to the clone command that `up` prints, which still had the user name `git`. It confirmed that a URL with another user name is still unprotected (`git-pull-with-another-user-name-drops-commits`). Such a clone sends the same requests as one that was made after the restore. The only cure that the review saw is to refuse all other user names in a restored cluster for good, which was not tried.

**Cost.** After a restore, each such clone needs a new URL, and not only a new token.
