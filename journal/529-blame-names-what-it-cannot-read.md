# 529. Blame names what it cannot read

## What holds today

Blame skips a version that is purged or larger than 8 MiB, and gives its lines to the next readable version. The answer lists each such version, and marks the lines of that next land as possibly older.
If none of that land's lines is left, the answer is exact and has no warning.

## The mistake

The skip was silent. One land added a secret and an ordinary line, and the next removed the secret. After the purge, blame gave the ordinary line to the land that had cleaned up. Only the guide to purges said so.
A version that was too large had the same fault.

## The options

| Option | Verdict |
|---|---|
| Keep the blame from before the purge | It would have to be computed and stored at each purge, for every file that had the content |
| Give the lines to the purged version | Just as much a guess, because the next land may have written them |
| Name no land for those lines | Programs expect a number for each line |
| Keep the number, mark it, and name the missing version | Chosen |

A remembered blame holds its missing versions too, so a blame that goes on from it keeps the warning.
