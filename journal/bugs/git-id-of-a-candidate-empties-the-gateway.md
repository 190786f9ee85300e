# Looking up a candidate's Git id emptied the gateway

Tier 2. It was never in a release.

**How it showed.** It was found by reading the code. `trunkline show ID`, with the Git id of a candidate, made the gateway discard its whole database. Any token could do that.

**Cause.** A candidate's commit is stored with its base's number. The lookup compared it with the land of that number, and took the difference for a loss of data.

**Fix.** The lookup passes over the commits of drafts and candidates. The test is `git_fetches_a_draft_as_one_commit_on_its_base`.
