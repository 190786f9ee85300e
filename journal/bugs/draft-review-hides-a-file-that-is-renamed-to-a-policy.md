# A review hid the lines of a file that was renamed to `POLICY`

Tier 1. It has no case.

**How it showed.** An author landed `lib/notes`, which needed no review, with a list of owners. A draft renamed it to `lib/POLICY`, which needed the approval of the owner of `lib/sub`. The review page and `draft diff` showed her no lines and no warning. After her approval, the names in that list could approve changes in `lib/sub`.

**Cause.** A review [warns of a rename](draft-review-page-hides-a-new-text-as-binary.md) only if the file comes from another folder, because the files of one folder have the same reviewers. A `POLICY` file also has the reviewers of each policy beneath it.

**Fix.** The web view and `draft diff` show a new `POLICY` file whole, and never as a rename.

**Test.** `a_review_shows_a_file_whole_that_is_renamed_to_a_policy` in `crates/cli/tests/e2e/review/evidence.rs`. It failed with the binary from before the fix.

**Attempt to break it.** We ran renames to `POLICY` with an edit, from another folder, to the root, from two equal sources, beside a second copy, into a folder of the source's name, over two versions, and over two drafts of a stack. The page and the command always showed the owners. A symlink named `POLICY` was refused. Random versions hid a policy three times in 604 on an older binary, and never in 290 with the fix.

**Cost.** A moved `POLICY` file appears as a deletion and an addition, also on the page of a land.
