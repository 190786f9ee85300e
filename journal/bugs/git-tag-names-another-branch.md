# A pushed tag named another branch

**How it showed.** In a folder's clone, one fix was pushed to `main` and to a release branch, and then tagged for the release. The tag named the trunk, with its newer files in all other folders.
Also, a tag could be called `origin/main`, and Git prefers a tag to a remote's branch in every clone. No release had these faults.

**Why.** A folder's commit has one id on every branch where that folder's history is the same, and the gateway took the first.

**The fix.** The gateway refuses such a tag, and names beneath `origin` are reserved. The test is `git_alone_cuts_a_release_fixes_it_through_review_and_tags_it`.

**A sibling.** A release's tip in a folder's clone may be older than the release's newest land, so its tag lacked fixes in other folders. We did not take the branch's newest land instead, because a push does not say which branch the user had in mind.
Such a tag is refused too. The test is `a_folders_clone_cannot_tag_a_release_that_has_later_changes_in_other_folders`.
