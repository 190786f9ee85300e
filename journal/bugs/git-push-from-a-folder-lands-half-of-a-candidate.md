# A push from a clone of a folder landed half of a candidate

Tier 1.

**Found by** an independent test of the clients.

**How it showed.** A candidate changed `app` and `lib`. A user who may land directly fetched it into a clone of `app`, and pushed it. Only the change of `app` landed.

**Cause.** The check for paths outside the folder knew only the commits of drafts.

**Fix.** A clone of a folder cannot push the commit of a candidate, which is known by its author and title.

**Cost.** A candidate that lies wholly inside the folder is refused too, until `git commit --amend --reset-author`.

**Test.** `a_clone_of_a_folder_does_not_push_a_candidate`
