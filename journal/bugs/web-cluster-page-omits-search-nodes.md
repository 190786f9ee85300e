# Some pages did not know search nodes and release branches

**Found by** an independent test of the web view.

**How it showed.** `/cluster` showed nothing wrong while the only search node was dead. The "at" box cut a branch's revision (`web-at-box-cuts-a-branchs-revision`), titles called a branch "trunk", and `/change` of a tag at a branch's start was 404.

**Cause.** These pages are older than both features.

**Fix.** The page samples the search nodes. The box takes its width from its value. Titles name the branch, also for a draft. A branch's start leads to its log.

**Cost.** None.

**Test.** `the_pages_of_a_branch_name_it_and_the_clusters_page_shows_a_dead_search_node`
