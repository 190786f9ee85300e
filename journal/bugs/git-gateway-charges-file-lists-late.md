# A Git gateway read a land's whole file list before it charged for the memory

Tier 2. It has no case.

**How it showed.** It was found by reading the code. One token could have four file lists in a gateway's memory, of up to 180 MB each, beyond its bound. A push that checks the lands since its base was never charged for their lists.

**Cause.** The charge was made for a whole batch of lands, after they had been read, and only by derivation.

**Fix.** The reader of lands now charges each page of a list before it fetches the next page, and the land holds that charge. A list that outgrows the caller's share is refused at that point. The first pages that are fetched ahead stay uncharged, and there are at most 16 for each of a caller's 4 readers.

**Test.** `a_file_list_that_outgrows_the_callers_memory_is_not_read_to_its_end` in `crates/cli/tests/e2e/git_gateway/node.rs`. Against the program of 978f3a5, the gateway read every page.

**Attempt to break it.** An independent review ran the fix's test with the gateway's other tests. It tried no further attack.

**Cost.** If one token reads several of the largest lists at once and they do not fit together, a request is refused as overloaded after 30 s.
