# `resolve .` skips a hidden file that was moved aside

**Tier:** 3. The conflict stayed until the file was resolved by its own name.

**Found by:** a sweep of fresh seeds over the working copy's model test (`a_day_in_an_overlay`, seed 13872814102050452253).

**How it showed:** A pull had moved an ignored file to `NAME~local`. `resolve .` succeeded and resolved nothing, and every later command was refused because of the conflict.

**Cause:** A conflicted file that is gone must be resolved by name if an ignored file has its name, because it may have moved there. The snapshot leaves a hidden file out, so this file seemed to be gone, and to have moved to its own path.

**Fix:** That search leaves out the conflicts that only note an untracked file's move aside.

**Cost:** None.

**Test:** `working_copy::hidden_work::resolving_a_folder_keeps_an_ignored_file_that_was_moved_aside`.
