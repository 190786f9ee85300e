# One odd time zone broke the whole export

**Found by** an independent test of the Git connectors.

**How it showed.** `git fast-import` died on a tag with the zone +1800, which `git fsck` accepts.

**Cause.** The export copied the tagger's line.

**Fix.** A zone beyond 14 hours is written as +0000. The moment stays the same.

**Cost.** None.

**Test.** `git_accepts_the_export_of_a_tag_with_any_time_zone`
