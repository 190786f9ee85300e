# An empty folder that replaced a store during a comparison was refused

**Tier** 3. **Found by** a test that failed once on a loaded machine.

**How it showed.** One of two folders was replaced by an empty one while the cluster ran. The leader never filled it, and called it an older copy.

**Cause.** Each comparison first seals a new folder, and then copies the notes of the bootstrap. A folder that arrived between these steps got a note but no seal. It then counted as neither new nor current.

**Fix.** If the listing shows that a store lacks notes, the leader checks again whether it is a new folder, and seals it before it copies them.

**Cost.** One more listing, only when a note is missing.

**Test.** `a_store_that_comes_back_empty_is_filled_again` meets this moment only by chance. With a temporary pause between the two steps, and the replacement timed to fall into it, the test failed in six runs of six without the second check, and in none of six with it.
