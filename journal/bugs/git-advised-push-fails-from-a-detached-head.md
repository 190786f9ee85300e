# The advised push failed from a detached HEAD

**Found by** an independent test of the Git connectors.

**How it showed.** Git refused `git push origin HEAD:main`.

**Cause.** The gateway lists no `main` for a push, and Git cannot guess the kind of ref from a detached HEAD.

**Fix.** The advice names `refs/heads/main`.

**Cost.** None.

**Test.** `the_lands_of_drafts_can_be_cherry_picked_together_from_a_detached_head`
