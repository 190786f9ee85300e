# `pull --abort` removes an ignored file that waits behind a conflict

**Tier:** 1, a file left the working folder.

**Found by:** a sweep of fresh seeds over the working copy's model test.

**How it showed:** A commit deleted a file, and the user kept an ignored file of that name. The trunk edited the file, so the pull put markers there and set the ignored file aside. After `pull --abort`, the path was empty.

**Cause:** The abort looked for the ignored files that the pull had met only among the uncommitted conflicts. Here the conflict belongs to a commit, and the ignored file is an edit that waits for it.

**Fix:** The abort also gives back the new files that began to wait when the pull's move met them.

**Cost:** None.

**Test:** `working_copy::aborting::an_ignored_file_comes_back_from_behind_the_conflict_of_a_commit`.
