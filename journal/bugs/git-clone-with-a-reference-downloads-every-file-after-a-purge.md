# A clone with a reference downloaded the whole head

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** After any purge, `git clone --reference` got every file that its reference had.

**Cause.** Git then wants only [the mark](../351-telling-a-clone-from-a-fetch.md). Without its commit among the wants, the mark was served like any tree.

**Fix.** The mark's commit may also be one that the client has, or at which one of the client's branches starts. The negotiation goes on while a tree is wanted.

**Cost.** A fetch that names a tree may take more rounds.

**Test.** `after_a_purge_a_clone_downloads_nothing_that_its_reference_has`
