# `land` takes an uncommitted file out of the folder without naming it

**Tier:** 3. The file was never lost, but it looked lost.

**Found by:** a sweep of fresh seeds over the working copy's model test (`a_day_in_a_mount`, seed 18304361382811316330).

**How it showed:** The user had replaced a folder by a file, without committing that. A colleague edited a file in that folder. The user then landed another commit, which moved the base. The folder came back with a conflict, and the user's file was gone. `land` named only the conflict.

**Cause:** A file waits while a conflicted file leaves it no room. `pull` and `status` say so, but `land` did not.

The model test had three gaps here. It read the waiting edits only from an unfinished pull, and a land leaves none. It knew that a file waits beneath a conflicted file, but not above one. And it always ran `pull --continue` after `resolve`.

**Fix:** `land` lists the files that are set aside. The model reads `set_aside` at the top of `status --json`, and resolves a conflict that is above or beneath a waiting edit. It still demands that every word is back in the files afterwards. It expects `drop` to be refused meanwhile only during a pull, as before.

**Cost:** None.

**Test:** `working_copy::repeating::a_land_names_the_uncommitted_file_that_it_sets_aside`.
