# The purges of a trunk that did not write the backup

## What holds today

If such a trunk has a claim on the blob store, and has purged a content that the backup holds, `restore` stops before it copies anything.
The operator answers with `--keep-purges-of ID` or `--ignore-purges-of ID`. A repair does not ask, because each cluster of the store keeps its own tombstones.

## The problem

A trial of a restore and a real successor that was lost before its first backup leave the same records in the store. The purges of the first must not count, and those of the second must.

## The options

| Option | Verdict |
|---|---|
| Keep every purge, as release 0.2.0 does | A drill erased a file of the real cluster, and then of its backup |
| Keep only those of the backup's writers | Built first. An independent test showed that it serves a successor's secret |
| Keep them unless the restored head has the file | A drill on an old version loses data, and a secret at the backup's head returns. Not built |
| Ask the operator | Built. It costs a second run in a rare case |
