# 96. Drafts in a backup

This extends [decision 12](012-backup-format.md).

## What holds today

- A backup holds every event of every draft, for good: saves, reviews, checks, submits and the rest. So the review of a landed draft survives a restore.
- It holds the contents of live versions in a staging area of its own, under each version's week. It deletes a week when the cluster has.
- A restore repeats the events in order, and starts the new cluster in the backup's week.
- `verify` reads the contents of every live version.

## Events, and not records

A draft's record changes with each review, and a backup only ever appends. Copying all records in each run would cost time in proportion to every draft that ever existed.
The events have a gapless order, like the trunk, so a run copies only those after its last one. A restore folds them into the records again.

## Contents expire in the backup too

Under their permanent keys, the contents of every abandoned version would stay in the backup for good, and a restore would bring them into the new blob store as garbage that nothing collects.
With [weeks](094-staging-and-garbage.md), the backup needs no collector of its own.

## The trunk and the events must agree

An event can name a trunk number: a version's base, or the land of a submit. A land can also close a draft. The two histories are read while both grow. A run stops at the first event that needs a land after its head,
so a restored cluster has no event whose land it lacks.

## A staged copy never counts

A replica that cannot find a content under its permanent key looks in staging. So `verify` would pass for a landed file whose only copy is about to be deleted. Its reads of landed files are therefore marked, and skip staging.
