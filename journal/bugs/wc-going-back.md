# Going back dropped later work, or could not go on

A search from the user docs alone ran 42 scripted scenarios in a plain checkout, an overlay and a mount. It found rows 2 to 4. Row 1 is a sibling of seed 940016 of the search for lost work, in which an edit only waited. The last three rows were known issues.
The work that rows 1 to 3 dropped was still in the operation log, but nothing said so, and `release` or expiry would have removed it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The user edited a file after a pull was killed, and the file conflicted. `undo` dropped that edit | `undo` kept only the edits that the files showed, and this one was waiting | It also keeps the edits that have begun to wait since the command | `an_edit_during_a_conflicting_pull_comes_back_whichever_way_the_pull_ends` |
| `undo` of a pull or an unshelve silently dropped every edit of a conflicted file, even far from the markers | The whole file counted as an attempt to resolve | The file is copied to `.trunkline/displaced/`, as by `pull --abort` | `undoing_a_conflict_copies_the_edits_of_its_file_aside` |
| `undo --to` removed the shelves that were made since, or replaced them with older ones | The shelves are part of the restored view | A shelf stays unless its work comes back | `going_back_keeps_each_shelf_whose_work_it_does_not_bring_back` |
| After `track .env` and `shelve`, the next task's `.env` counted as added, and could land | The exception to the ignore rule stayed behind | The shelf holds its exceptions | `a_shelf_takes_along_its_exceptions_to_the_ignore_rules` |
| A refused command took no snapshot | Only a finished transaction reached the log | A command that ends without an operation appends one that changes nothing | `every_refused_command_takes_a_snapshot` |
| `revert`, `shelve`, `undo` and `pull --abort` failed if they needed a purged version | The move could not fetch the file | The file is left out, and a checkout's base loses it | `going_back_to_a_purged_version_leaves_the_file_out` |
| `status` and `diff` failed while an obstacle kept a killed pull from writing a merge | The file belonged to the old base, and the state to the new one | Such a file is read as the move will leave it | `diff_does_not_undo_the_trunks_change_while_an_obstacle_keeps_a_merge_from_being_written` |

**Why a snapshot's result is the previous result.** The next command finds a moved conflict by comparing the files with the last result. A refused command that recorded the move there would hide it.

**What remains.** `commit` and `undo` still refuse beside an obstacle, because an operation cannot follow an unfinished move. A mount's base lists a purged file, so there the missing file shows as deleted.
A pull that finds nothing new takes no snapshot, because that would [cost a scan](../190-the-cost-of-a-snapshot.md).
