# The page `/cluster` did not name a node that had died earlier

Tier 4.

**Who found it.** An independent test of the web view.

**How it showed.** A node that died before the page was first opened appeared only as "a Git gateway".

**Cause.** A cache knew the other nodes' URLs, and learnt their names only from their answers.

**Fix.** Each cache's folder gets the file `node-names`. It is not part of `node.toml`, so a new name restarts no cache.

**Cost.** None. A cache with an older copy of its folder shows a newer node's kind and address, as before.

**Test.** `the_cluster_page_tells_of_an_outage_that_began_before_it_was_opened` in `crates/cli/tests/e2e/web`.
