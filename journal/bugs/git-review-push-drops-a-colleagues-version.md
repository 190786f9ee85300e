# A push for review saved to a draft that it had never read

Tier 2. Cases: `git-review-push-drops-a-colleagues-version`, `git-review-push-replaces-another-change`, `git-review-push-says-landed-wrongly`.

**How it showed.** A push silently replaced a colleague's version. Three changes with one subject and one date replaced each other in one draft. Commits that had not landed were refused as landed.

**Cause.** The gateway computed a draft's id from the commit's author, date and subject, and saved without reading that draft.

**Fix.** The gateway reads the draft first. It tries the next id if the draft landed at or before the push's base, or if a commit without a change id shares no path with it. It refuses to replace somebody else's version unless `-o replace=VERSION` names that version. It passes the newest version to the replicas, which refuse the save if that has changed, and it says which version was replaced. Two commits with one author, date and subject that touch the same file still look like an amended commit.

**Test.** `a_push_replaces_a_colleagues_version_only_if_it_names_that_version`, `commits_with_one_subject_and_date_and_no_common_file_get_their_own_drafts` and `a_commit_is_not_taken_for_a_draft_that_landed_before_its_base` in `crates/cli/tests/e2e/git_gateway/review.rs`. All failed against the program of a0f6f1e.

**Attempt to break it.** An independent review found that [reordered commits could swap their drafts, and that a rare id was refused](git-review-push-picks-the-wrong-draft-id.md). Two changes to one file still share a draft (`git-review-push-takes-another-change-for-an-amend`). The second commit can have exactly the bytes that an amend of the first would have, so no gateway can tell them apart.

**Cost.** One or two more reads for each commit, and a new push option. One token may have 1,000 drafts with the same author, date and subject.
