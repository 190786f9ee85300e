# A topic branch landed what the author had taken out beneath it

Tier 1.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** A topic branch was built on a draft's first commit. After the amended draft had landed, the topic's push landed the withdrawn file.

**Cause.** The replicas kept one version for the hash of a commit's author, date and subject, and a later push for review replaced it. A `Change-Id:` line with the draft's own id was not tried either.

**Fix.** [Each version holds the hash of its pushed commit](../402-a-version-holds-its-pushed-commit.md), and a push looks at every draft of a commit.

**Cost.** One row for each pushed version, and about two calls for each pushed commit with a change id.

**Test.** `later_pushes_for_review_do_not_hide_what_was_taken_out_of_a_landed_draft`
