# The second try of a quickly landed draft was refused

Tier 3.

**Found by** an independent test of the Git gateway.

**How it showed.** A draft was saved, amended and landed within one second. After a revert, the cherry-pick of its land was refused beneath a fix.

**Cause.** The commit had the author, date and subject of the first version, which had not landed.

**Fix.** A commit with exactly the changes that landed counts as a copy of the newest version.

**Cost.** None is known.

**Test.** `a_land_with_the_date_of_its_first_version_is_reviewed_again_beneath_a_fix`
