# A draft with a replaced address landed after a pull

Tier 1.

**Found by** an independent test of the Git gateway.

**How it showed.** The author put her own address into a fetched draft. After an edit or a merge by a pull, it landed beneath her commit.

**Cause.** A commit by its own committer counted as an original as soon as its contents differed from the version's.

**Fix.** It counts as an original only if it shares no path with the version.

**Cost.** A job with the name of its token may have to push a commit alone, if that has the second, the subject and a path of a version and was never pushed for review.

**Test.** `a_draft_is_known_after_its_author_has_replaced_the_address_and_edited_it`
