# A version holds the hash of its pushed commit

## What holds today

None of this. The comparison is deleted, because [only a change id names a change](510-only-a-change-id-names-a-change.md).

## The design at the time

A commit is refused if any of its drafts has landed on that branch after its files changed. Its drafts are those of its change id, and those with a version that was pushed with its author, date and subject.

## The problem

The replicas kept one record for each such hash, outside the backup. Any later push for review replaced it, and a restore lost it. An independent test landed a withdrawn file in three ways.

## The options

Only the last was built, and none was measured.

| Option | Verdict |
|---|---|
| Put the branch into the hash | A second draft on the same branch still replaces the record |
| Keep several records, and add them to the backup | It needs a new part of the backup. A gateway that dies after the save still leaves no record |
| A field in the version, and an index that each save writes | Chosen. A restore repeats the saves, so it builds the index again |

## The exceptions

A commit passes if it was pushed with exactly the files that landed, and still has them: a pull drops such a commit, so the user has brought it back.
A commit that only shares the change id passes if its author's date is not before the land. That covers a cherry-pick of the land and `--reset-author`.
Beneath the pushed commit, it must also change no path that was taken out of the draft.
A commit with another change id passes if it shares no path with the versions that have its hash.

The pushed commit itself is no exception. A plain `git push` names nothing, and each commit is promised to land at most once. A push for review may still start a new draft from it.

## Drafts from release 0.2.0

Release 0.2.0 kept nothing of a pushed commit but its message and files. Without a change id, the rest of such a commit [is found by its subject, date and edits](bugs/git-push-lands-the-rest-of-a-draft-from-before-the-upgrade.md).
