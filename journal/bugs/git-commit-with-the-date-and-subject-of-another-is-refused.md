# A commit with the date and subject of another was refused

Tier 3.

**Found by** an independent test of the Git gateway.

**How it showed.** A script made two commits with one subject within one second. Once the amended draft of one had landed, the other was refused.

**Cause.** The hash of author, date and subject led from both commits to that draft.

**Fix.** A commit with another change id belongs to a version only if they share a path.

**Cost.** A commit without a change id is still refused until it gets another date or subject, because a rebase across a rename also gives the rest of a draft other paths.

**Test.** `another_change_with_the_date_and_subject_of_an_amended_draft_lands`
