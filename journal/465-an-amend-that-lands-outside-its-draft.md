# An amend that lands outside its draft

## What holds today

None of this. The comparison is deleted, because [only a change id names a change](510-only-a-change-id-names-a-change.md).

## The design at the time

Before a push lands a commit whose draft has not landed, the gateway reads the lands since that draft's base. If one of them is an amend of the commit, the commit [may only repeat that land](427-a-drafts-commit-may-only-repeat-its-land.md).

A land is an amend if it has the commit's change id, or the mark of one of its versions. It is also one if it has the commit's author and date, and shares an edit with a version.
Without a change id, a pushed land with the commit's author, date and subject need not share an edit.

An amend replaces its commit. So unless the change id or the mark says otherwise, the land of a version that lies above or beneath the commit's version is no amend.

## The problem

An amend can be pushed straight to `main`. Without a change id, an amend with a new subject starts a draft that no hash leads to. In both cases the first draft stays open, and a topic on its commit landed what the amend had taken out.

## The options

Only the last was built, and none was measured.

| Option | Verdict |
|---|---|
| The gateway records the land for the draft | A restore or a gateway's death loses the record, as [it did before](402-a-version-holds-its-pushed-commit.md) |
| A direct push saves a version and lands the draft | A push must land with its own change id, so that it lands once. It also misses a new subject |
| Refuse a commit if the trunk has any edit of its draft | It refuses a commit whenever a colleague has fixed the same typo |
| Read the lands since the draft's base | Chosen. A land carries its pushed commit, and a landed draft's hash can be computed again with that draft's subject. No format changes |

## What failed

Scripts make unrelated commits within one second. A test that lands such a stack in another order showed two wrong refusals in the first attempts.
One took a land with all of a version's edits for an amend, although nothing was taken out. The other took an equal file for a shared edit, although two different edits had led to it.

## The limits

A push for review is not checked, because it lands nothing, and every rebased stack would have to read the lands that it was rebased over. The rest then shows as a version of the open draft.
A commit that has been reviewed with just its present edits passes, so a change that was split can land in parts.

A commit that was never pushed for review has no draft, and is treated as any Git server would treat it. An amend that keeps neither the change id nor the author's date is a new commit.

If two commits on separate branches have one author, date and subject, share no edit, and were both reviewed, they count as unrelated. A script that bumps each package on its own branch makes such commits. So does an amend that moves the whole fix to another file, and that amend is missed.

The commits of a stack that have one date and one subject are each compared with each of that stack's lands.
