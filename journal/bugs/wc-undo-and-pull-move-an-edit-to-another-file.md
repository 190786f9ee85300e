# An edit still reached another file of the same name

An independent test of the fixes of working copies found four ways in which an edit merged into a file that had only taken its file's name.

| Case | Cause | Fix |
|---|---|---|
| `wc-undo-and-pull-move-an-edit-to-another-file` | `undo` asked the trunk only about unchanged files | It always asks. Offline, it makes a conflict if a rename is possible |
| `wc-second-commits-edit-goes-into-another-file-of-the-name` | Waiting edits forgot that their file had left | Each holds its own conflict, which shows if the user takes the trunk's file |
| `wc-reattach-puts-an-edit-into-another-file-of-the-name` | Without a base, nothing was followed | The file is followed from the last land that has its old version |
| `wc-reattach-makes-a-shelf-forget-renames` | Each shelf got the head as its base | It gets that last land |

The cost is a query of the history for each such file, and more conflicts in an offline `undo`. The tests are `undo_keeps_an_edit_out_of_a_file_that_was_renamed_with_a_change`, `no_commit_edits_another_file_that_has_taken_the_name` and `reattached_work_stays_out_of_another_file_that_has_taken_the_name`.
