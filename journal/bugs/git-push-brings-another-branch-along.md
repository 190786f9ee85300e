# A pushed fix brought the whole trunk onto a release branch

**How it showed.** A fix was committed on `main`, and pushed with `git push origin HEAD:release`. Every land of the trunk since the cut landed on the release too, for good.
A push from a release branch to `main` did the same, and a push for review made a draft of each such land. No release had the fault.

**Why.** The gateway advertises no branch for a push, so Git's own check for a fast-forward never runs. The gateway walked back to the first commit of the target branch, and took every commit on the way as new.

**The fix.** Only the commit that the push names may be one that another branch has. The test is `a_push_brings_along_no_commit_of_another_branch`.
