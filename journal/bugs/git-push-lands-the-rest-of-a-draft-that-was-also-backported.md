# A push landed the rest of a draft that was also backported

Tier 1.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** A reviewer took a file out of a draft whose commit was also under review for a release branch. After the land, a pull and a push landed that file.

**Cause.** The replicas kept one version for the hash of a commit's author, date and subject, and a later push for review replaced it.

**Fix.** [Each version holds the hash of its pushed commit](../402-a-version-holds-its-pushed-commit.md), and a push looks at every draft of a commit.

**Cost.** One row for each pushed version, and about two calls for each pushed commit with a change id.

**Test.** `later_pushes_for_review_do_not_hide_what_was_taken_out_of_a_landed_draft`
