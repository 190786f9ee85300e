# Removing the last search node asked to copy a deleted file

**Tier** 4. **Found by** an independent test.

**How it showed.** `cluster remove-search-node` told the operator to copy in `search-nodes`, which it had just deleted.

**Cause.** Every change of that file had the same wording.

**Fix.** If the file is gone, the step says to delete each machine's copy.

**Test.** `the_removal_of_the_last_search_node_asks_to_delete_the_list_of_those_nodes`.
