# The excuses of the search for lost work

The search excuses the loss of a colleague's line only where the user has removed that very copy, or has kept their side of a conflict that a command has listed.

## The problem

Two seeds failed although the product was right. In 950077, a pull ended before its kill and listed a conflict, which the user's next edit resolved. In 950273, the user resolved a renamed file under its `~local` name. Earlier false alarms had been answered with excuses that were too wide.

## The rules

| Before | Now |
|---|---|
| The output of a killed command was discarded | The conflicts that it lists count as seen. Asking `status` before the edits was rejected, because that finishes the killed command |
| A rename was remembered by its names, so it excused any later file of those names | A rename holds the marks of its file. It applies only to a file with such a mark, also under a `~local` name, and only to a version in the base that descends from that file |
| A line could go once each side had removed any copy | A line may go only if the user has removed it from each file that still has it |
| The colleague got a fresh checkout for each rename | The colleague pulls, must then have the trunk's files, and cleans up after a refused rename |
| Any file that `status` called set aside was excused if its lines returned anywhere | The command must have been killed, a conflict must overlap the file, and `undo` must return the lines to that file |

`scripts/check-promises` plays the five seeds that have failed. A seed does not fix the moment of a kill, so it does not always reach the same state.
