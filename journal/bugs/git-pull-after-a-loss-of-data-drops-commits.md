# `git pull --rebase` after `accept-data-loss` dropped the commits that the trunk had lost

Tier 1. Cases: none.

**How it showed.** A pushed commit was lost with a majority of the replicas. `git pull --rebase` then exited 0, and dropped the commit from the clone.

**Cause.** The gateway recognised an outdated clone by the trunk id in its URL, and an accepted loss keeps the trunk id.

**Fix.** After a loss, `git-url` adds the number of accepted losses to the user name. The gateway asks the quorum for that number at the start of each fetch and push, and refuses a URL with a lower one. `up` now prints a clone command that uses `git-url`. A URL that was printed between two losses remains unprotected, if the survivor of the second has not heard of the first.

**Test.** `a_clone_from_before_a_loss_of_data_is_refused_and_keeps_its_commits` in `crates/cli/tests/e2e/git_gateway/node.rs`. It failed without the fix. `the_clone_command_that_up_prints_works_over_tls` in the same file checks the printed command's URL.

**Attempt to break it.** An independent review found that a credential helper can give a new clone's user name to an old clone, and [moved the name into the URL's path](git-pull-with-another-user-name-drops-commits.md). It confirmed that [two losses can get the same name](git-pull-after-two-losses-drops-commits.md). It read the changed tests of the command that `up` prints, which are as strict as before.

**Cost.** Each fetch and push with such a URL takes one more confirmed read, and `git-url` needs a quorum. After an accepted loss, each such clone needs a new URL.
