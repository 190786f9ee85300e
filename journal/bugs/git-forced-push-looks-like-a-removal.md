# A forced push looked as if it had removed a commit

Tier 2. Cases: `git-forced-push-looks-like-a-removal`.

**How it showed.** A user dropped a pushed commit that held a secret, and forced another in its place. Git said only "Landed as N.", and the secret stayed at the head.

**Cause.** Git does not tell a server that a push is forced, so such a push equals an ordinary one from an older commit. The gateway said the same for all.

**Fix.** Whenever a push does not build on the repository's newest commit, the gateway adds that the later commits stay, even if the push was forced. That includes a push that only moves back to the pusher's own earlier commit.

**Test.** `a_forced_push_is_told_that_the_commits_which_it_drops_stay` in `crates/cli/tests/e2e/git_gateway/pushing.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** Two more lines of output for each push from an older commit.
