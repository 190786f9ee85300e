# Whole folders were deleted with other people's files in them

Tier 1. Case: `git-first-start-deletes-a-folder-named-restored`.

**How it showed.** A backup in `srv/restored` was restored with `--dir srv`. The first `up` deleted the backup.

**Cause.** `restore` adopted any folder of that name, and its cleanup deleted the folder recursively.

**Fix.** `restore` refuses a folder `restored` that it has not made, and the cleanup deletes three files by name. Every other recursive deletion in the product was then read:

| Folder | Result |
|---|---|
| A closed week under `staging/`, in a folder or a bucket | It took everything under a numbered name. It now takes only names of objects |
| A replica's discarded `log` | It took files that were put there after the first start. They now stay |
| A numbered generation of a database | Likewise |
| A cache's or a gateway's folder for another trunk | Unchanged. The name must be a trunk id and a number |
| `bootstrap-building`, and the node cache's folder for a new socket | Unchanged. The names are Trunkline's own, and the folders last only for one step |
| Temporary files, staged files and local contents of a working copy | Unchanged. They lie inside `.trunkline` |

**Tests.** `a_restore_deletes_and_overwrites_nothing_that_it_did_not_write`, `closing_a_week_deletes_only_staged_objects` and `removing_a_generation_keeps_the_files_of_others`.
