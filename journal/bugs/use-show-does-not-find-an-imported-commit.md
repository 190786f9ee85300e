# `show` did not find some Git commits

**Found by** an independent test that went through a week's work on an imported project, and an independent test of hooks, search and history.

**How it showed.** `show ID` missed commits that were imported to a branch or into a folder, and commits that were pushed to a branch (`use-show-does-not-find-a-commit-pushed-to-a-branch`). It asked for more than 40 digits of a commit that had landed twice (`git-show-calls-a-full-id-ambiguous`).

**Cause.** The replicas were asked only for one exact change id on the trunk. The gateway derived only the trunk before it searched, and counted lands instead of ids.

**Fix.** The replicas search the change ids of the trunk and of all branches by their start. The gateway derives the branches too. Of several lands of one id, the trunk's wins. The gateway was not taught the ids of commits imported into a folder, because a push could then build on them as if they had the same files.

**Cost.** One short scan for each branch, and a quorum unless the whole id is of a plain import to the trunk.

**Test.** `imported_commits_are_found_on_branches_and_in_folders_and_listed_once` and `a_pushed_commit_is_found_on_a_branch_and_then_on_the_trunk`
