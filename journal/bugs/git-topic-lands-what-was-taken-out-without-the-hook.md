# A topic landed what an amend without a change id had taken out

Tier 1.

**Found by** an independent test of the Git gateway.

**How it showed.** An amended commit without a change id started a second draft, which landed. A topic on the first commit then landed the withdrawn file.

**Cause.** The landed draft had one version, so it did not count as amended.

**Fix.** [A commit of an amended draft may only repeat its land](../427-a-drafts-commit-may-only-repeat-its-land.md). Earlier versions of unlanded drafts with the commit's hash count as versions of the landed draft.

**Cost.** If two separate drafts have one author, date and subject, and the later one lands, the earlier one must be submitted or committed afresh.

**Test.** `a_topic_does_not_land_what_an_amend_without_a_change_id_took_out`
