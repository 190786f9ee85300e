# Knowing a draft's commit after any rebase

## What holds today

None of this. The comparison is deleted, because [only a change id names a change](510-only-a-change-id-names-a-change.md).

## The design at the time

[A mark](397-a-mark-in-a-drafts-commit.md) has since replaced this search, except for versions from release 0.2.0.

A commit stands for a version if it has that version's author's *name*, date and subject. There are two exceptions, and each rests on a stored fact.

## The problem

[The first search](350-knowing-a-drafts-commit.md) made three guesses, and an independent test broke each.

| The guess | What broke it | The rule now |
|---|---|---|
| A draft's commit has no address | Jujutsu fills one in, and a token's name can hold one | Only names are compared |
| A rebased commit of a landed draft is a cherry-pick of the land | The commit of a stack's top also holds what was withdrawn beneath it | The land must be no later than the commit's date, and the commit must touch no unlanded path of a lower version |
| A date that came from the parent is also that of the push's base | A rebase onto a later land | A fetch records the hash of such a commit's name, date and subject |

Without the address, a job's own commit can match the version that it saved within the same second. So a push for review records the same hash.
That commit is exempt if its author is its committer, and the pusher has saved the version.
Both exceptions [proved too narrow](bugs/git-backport-of-two-landed-drafts-is-refused.md).

## Options for the inherited date

Only the last was built, and none was measured.

| Option | Verdict |
|---|---|
| Walk back while the ancestors have the commit's date | A later land can have any date, so the walk may end before it starts |
| Search all versions before that date | The work grows with the cluster's age, for each pushed commit |
| Record a hash when the commit is fetched | Chosen. It is one lookup |

A backup holds no such record. So a commit with an inherited date is still missed if it is rebased onto a later land *and* the cluster was restored or upgraded since the fetch
(`git-push-lands-a-draft-with-a-future-date-after-a-restore`). An index of all versions by author and subject would end that.
