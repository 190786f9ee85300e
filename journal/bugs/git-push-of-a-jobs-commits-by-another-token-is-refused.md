# A job's commits were refused when another token pushed them

Tier 4.

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** A job saved a commit for review within the second of its date. Another token's push on top of that commit was refused as building on a draft.

**Cause.** The commit had the name, the date and the subject of its version.

**Fix.** [The commit's address names its version.](../397-a-mark-in-a-drafts-commit.md) A commit with another address is not compared with such a version.

**Cost.** None beyond that address.

**Test.** `another_token_lands_the_commits_of_a_job_with_the_name_of_its_token`
