# Plain squashes of two drafts were refused

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** A squash was refused if it dropped the lower `Change-Id:` line, or if the upper message contained the lower.

**Cause.** The whole lower message had to be a part of the new message, and no part of the upper one.

**Fix.** A squash has the lower subject as a whole line more often than the upper message has. The refusal says so.

**Cost.** None.

**Test.** `a_squash_needs_only_the_subject_lines_of_both_drafts`
