# 546. A restore records the backup that it reads

## What holds today

A restored cluster starts with a record of the place that it was restored from. Its purges wait for that place until `backup --take-over` has run there, or `purge forget-backup` has removed it.
The record counts the purges that the backup has already carried out, so those need no further run.

## The mistake

[A place recorded itself only during a run](516-done-means-that-every-holder-has-confirmed.md). The guide tells an operator to repeat unfinished purges right after a restore, and to take the backup over later.
Such a purge was `done` while the backup kept the secret, and a second restore served it. The author listed this as a limit, and a second reader judged it a leak.

## The options

They were judged by reasoning, and only the chosen one was built.

| Option | Verdict |
|---|---|
| The history file carries the place, with the id that a run would give it | Chosen. Every replica gets the same row, and the take-over confirms it |
| A backup carries all places of its trunk | Not built. Whoever knows a place's id can confirm for it, and a `read` token makes backups |
| Each restored or upgraded cluster waits for "unknown backups" until an administrator ends that | Not built. No run could confirm the row, so every purge of a cluster without backups would wait for nothing |

## What it costs

A trial of a restore must forget the real cluster's backup before its own purges are done. So must a cluster that was restored from a copy, or through another path.
The former trunk's other places, and places that only 0.3.0 has written, stay unknown until their first run.
