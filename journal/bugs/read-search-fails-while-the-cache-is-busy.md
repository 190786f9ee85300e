# A large search failed after 20 s while the regional cache was busy

Tier 3. It has no case.

**Who found it.** It was among the known issues of search.

**How it showed.** A search that had to fetch over 32 MiB failed with `too_large`.

**Cause.** It fetched at low priority, at which a busy cache sends one object a second.

**Fix.** After 2 s, a page fetches the rest of its batch as a job would. Building the index keeps the low priority.

**Cost.** Each such search takes about 8 MiB from a busy cache every 2 s, and the cache keeps those files.

**Test.** `a_large_search_without_an_index_ends_while_the_cache_holds_back_fetches_of_low_priority`, which failed with the switch disabled. Two earlier forms of the test kept the cache busy with downloads, and passed without the fix.
