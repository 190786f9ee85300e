# A stopped pull merged an ignored file into a commit's conflict, and its abort removed the file

Tier 2. It has no case.

**How it showed.** A random day failed with "the abort did not go back". One waiting commit added a file and a later one deleted it, and the user had an ignored file at that path. `pull --continue` merged the ignored file with the commit's file. `pull --abort` then left only a copy with markers in `.trunkline/displaced`.

**Cause.** A pull that stops sets aside the edits near its waiting commits, and found them with a scan, which skips ignored files.

**Fix.** The pull looks at every path of its waiting commits directly, so it sets an ignored file aside too. Such a file stays on the list of hidden files while it is away, in case the pull removes its rule.

**Test.** `an_ignored_file_in_the_way_of_waiting_commits_comes_back_and_stays_hidden` in `crates/client/working-copy/tests/working_copy/own_versions.rs`. It failed with either half of the fix taken out.

**Attempt to break it.** A review ran five stopped pulls with an ignored secret at a path that the commits add, delete or rename, or that the trunk edits or renames. The secret never landed. It came back and stayed hidden in the four pulls that were finished, and was still set aside in the fifth.

**Cost.** A pull that stops reads the working files at a few more paths.
