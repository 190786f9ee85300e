# A push for review could swap two drafts, or choose an id that the replicas refuse

Tier 3. Cases: none.

**How it showed.** An independent review reordered two commits with one author, date and subject, which shared one of their files. Each was saved in the other's draft. Also, about one draft id in 100,000 is `d` and 19 decimal digits, and such a commit could never be pushed for review.

**Cause.** A draft went to the oldest commit that shared any path with it. The replicas refuse a new draft whose id is also the name of a version.

**Fix.** A draft goes to the commit that shares the most paths with it. The gateway skips an id that names a version, unless a draft has that id already.

**Test.** `reordered_commits_with_one_subject_and_date_keep_their_drafts` and `a_commit_whose_draft_id_would_name_a_version_gets_the_next_id` in `crates/cli/tests/e2e/git_gateway/review.rs`. Both failed without the fix.

**Attempt to break it.** An independent review reordered three such commits, and put a new one beneath them, and each kept its draft. When it pushed only the second commit, that commit became a version of the first one's draft, with which it shared a file. This is the open bug `git-review-push-takes-another-change-for-an-amend`.

**Cost.** If several commits have one identity, the gateway reads the whole file list of each of their drafts.
