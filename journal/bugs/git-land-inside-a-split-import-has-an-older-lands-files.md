# Git got an older commit for a part of a split import

**Found by** an independent test of history, search and imports.

**How it showed.** `refs/lands/N` and a tag at such a land fetched the commit before the import, with exit code 0. `show GIT_ID` showed only the last part, and a folder's log missed a rename that spanned the parts.

**Cause.** `/trunk.git` has no commit for the part, and took the newest one before it, as a folder's repository rightly does.

**Fix.** There, a fetch of that land or of a draft on it is refused, and the tag is not listed. No branch can start at such a land. `show` and `log` look at all parts.

**Cost.** None.

**Test.** `a_part_of_a_split_import_is_never_served_as_the_commit_before_it`
