# A range is exact or refused

## What holds today

`log A..B` leaves out what A has through imported merges. If the next commit of B might lie behind a merge whose record is incomplete, the command fails, and names the number from which it can list.

## The mistake

The trunk has only the first parent of a merge, so an import [records the other merged commits](bugs/read-log-lists-a-merged-commit-that-was-tagged-after-the-import.md) in the merge's header.
That record ends after 1,000 ids, and 0.2.0 wrote none. The command took a missing id for proof, and listed commits that A has. Only the limitations said so.
It also compared the record only with branches, so it missed a merged commit that a later import brought to the trunk.

## The options

| Option | Verdict |
|---|---|
| Follow no merges, and define a range by lands alone | It is always exact, but release notes between imported tags would differ from Git's |
| Record every commit | A header has a size limit, and old imports stay as they are |
| Refuse whenever A has an incomplete merge | It refuses ranges that no merge can affect |
| Refuse only if the answer depends on that merge | Chosen |

The commits that B shares with A come first in B's history. So one commit decides: the first that is not known to be shared. If it was not imported, the answer is exact.

0.3.0 wrote no record for a merge that brought in only its parent, which looks like a merge from 0.2.0. Refusing those would fail most ranges of a project with one-commit pull requests.
A record on any earlier merge proves that the newer import was in use, so the command looks for one. New imports give every merge a record.

## What it costs

A range over an import from 0.2.0 often needs a number as its start. A refusal may first read the whole imported history, 256 lands a call.
