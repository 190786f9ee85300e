# A token with paths changed branches and tags

**Found by** a review of the design.

**How it showed.** A release owner's token for `docs` closed a branch for good.

**Cause.** `check_release_owner` looked only at the name.

**Fix.** It also requires a token with no path limit.

**Cost.** A release job that has such a token needs another.

**Test.** `a_token_with_paths_changes_no_branch_or_tag`.
