# A deleted tag's name could return in another letter case

**Found by** a review of the earlier fixes.

**How it showed.** `ασ` could be created after `ΑΣ` was deleted.

**Cause.** The check for letters with two lowercase forms left out deleted tags.

**Fix.** It reads them too.

**Cost.** None.

**Test.** `a_name_that_would_clash_in_a_clone_is_refused`
