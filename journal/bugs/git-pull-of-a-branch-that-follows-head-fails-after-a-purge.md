# A pull of `HEAD` got the mark of a clone

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** With `branch.main.merge = HEAD`, every pull failed after any purge.

**Cause.** A listing that named `HEAD` last was taken for [a clone's](../351-telling-a-clone-from-a-fetch.md).

**Fix.** A clone names `HEAD` once, and before Git 2.48 it names it first. The listings of Git 2.39, 2.47 and 2.56 were compared.

**Cost.** One pull still fails (`git-pull-of-head-without-tags-fails-after-a-purge`). With `--no-tags` and `followRemoteHEAD = never`, Git 2.56 sends the listing of `clone --no-tags`.
Without the mark, that far more common clone would fail after a purge.

**Test.** `after_a_purge_a_branch_whose_upstream_is_head_is_pulled` and `only_the_listings_of_clones_get_the_mark`
