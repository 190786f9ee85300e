# `pull --abort` removes a file that has begun to count since it was moved aside

**Tier:** 2. The file left the working folder, although a copy stayed in `.trunkline/displaced/`.

**Found by:** a sweep of fresh seeds over the working copy's model test (`a_day_in_an_overlay`, seed 8398668209596452046).

**How it showed:** One pull brought a rule that hid a new file. The next pull removed the rule and moved the file aside, so it counted again under its `~local` name. After `pull --abort`, neither name had the file.

**Cause:** The abort's snapshot had the file, and the work from before the pull did not. So a step removed the file before the abort moved the ignored files back.

**Fix:** The abort leaves an uncommitted new file alone if it is about to move back, unless the pull itself put it there or the restored work has its old name. If a rule hides the old name, `status` warns of the file and `release` keeps it, as before the pull.

**Cost:** A file that the user has created inside such a `~local` folder moves back with it too.

**Test:** `working_copy::aborting::a_file_that_counts_since_it_was_moved_aside_moves_back`.
