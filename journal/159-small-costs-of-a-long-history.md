# 159. Three costs that grew with history

These fixes are independent of [the design for long histories](158-long-histories.md). All times are from six cores of a busy shared machine.

## `log --author`

The command fetched every land and filtered on the client: 36 s at 5 million lands. Replicas now derive the list of authors and the lands of each. The command fetches the list, matches its patterns there, and asks for the lands of the matching authors.

| With 23,000 authors and about 680,000 lands | Before | After |
|---|---|---|
| No author matches (three runs) | 4.5 to 7.1 s | 0.07 to 0.10 s |
| One author with 31 lands (one run) | 4.4 s | 0.11 s |

The time now depends on the number of authors, and not on the number of lands.

- I did not send the patterns to the replica. That would save the list's transfer, but any reader could then make a replica run a costly regular expression.
- If more than 256 authors match, or the list exceeds 4 MiB, the command filters the log as before. So it does while the index is being built, and with servers of 0.1.0. The answer was the same before, during and after an upgrade of this trunk.
- With a path, the command still reads that path's whole history, because any author may have renamed the path.

## A backup's index

A first backup wrote two whole copies of its index after every 1,000 lands. It now saves whenever the index has grown by a 32nd, so each copy's saves add up to at most 33 times the final index.
By calculation, with 232 bytes a segment, that is 0.23 GB at 15 million lands, against 52 GB. An interrupted run repeats at most a 32nd of the history, and finds the contents already copied.

Saving once a minute, as the study proposed, would still grow with the square of the history. An index of several files would need a new format.

## Finding copies in an import

The search of all files costs the files times the commits, but the default looked only at the files. It now also requires that product to be at most 50 million.
With 20,000 files and 10,001 commits, three alternate runs imported 77, 64 and 64 commits a second before (stopped after 20 s), and 1,135, 1,309 and 1,076 after.

The price: in such a history, a file that was copied from an *unchanged* file starts a new history, unless the user gives `--find-copies all`. The import says so. Renames are always found.
A history below the limit still imports slowly, for about a minute if one commit in five adds a file.
