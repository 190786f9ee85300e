# A rebase kept a check's result although the trunk had put the edited lines into another section

Tier 2. It has no case.

**How it showed.** A folder's policy asked only for a check. A tested draft removed the login from the section `[help]`, and its parent edited the same file. The trunk made the parent's edit too, and the parent was rebased by itself. The trunk then began a section `[admin]` above the login. The draft was rebased, landed on its old result, and the admin section lost its login.

**Cause.** The rebase leaves out [the comparison of contexts](draft-rebase-keeps-an-approval-in-another-section.md) for a file whose approvals lapse. They lapse when the file leaves a parent. But the results of checks lapse only when a parent is saved again. The conflict for a file that both sides have deleted was left out in the same way.

**Fix.** Both rules are left out only if the results lapse too.

**Test.** `a_rebase_that_keeps_check_results_is_strict_even_if_the_file_has_left_the_parent` in `crates/cli/tests/e2e/review/evidence.rs`. It failed against a program that was built before the fix.

**Attempt to break it.** An independent review ran ten histories of a tested stack against a cluster. Each had a new section, another edit of the same paragraph, or a deletion by both sides. The file left a parent that stayed open, landed, became empty or lay two drafts below, and the stack was rebased in one step or in two. All 21 rebases that would have kept a result were conflicts. The program of ad0f2c6e landed 17 of them on the old result. With the trunk's edit in another paragraph, all seven of those histories merged and landed on their results. The nine rebases onto a parent that had been saved again still merged, and their submits were refused. In six of the conflicts we ran `draft take` and `pull`, which merged the file or showed the conflict. We read that a result which has lapsed cannot hold again after a later rebase.

**Cost.** A few more rebases are conflicts. No author has amended a parent in those, so `pull` can resolve them.
