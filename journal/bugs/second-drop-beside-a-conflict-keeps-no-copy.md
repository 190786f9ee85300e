# A second `drop` beside a conflict keeps no copy of the committed version

**Tier:** 2. The version was only in the operation log, which `release` removes.

**Found by:** a sweep of fresh seeds over the working copy's model test (`a_day_in_an_overlay`, seed 13872814102050452253).

**How it showed:** While an uncommitted file had a conflict, the user dropped two commits that changed the same file. The first commit's version was neither in the file nor in `.trunkline/displaced/`.

**Cause:** `drop` copies a committed version if the file has been edited since. It looked only at the newest uncommitted edits. During a conflict, the edits of a dropped commit stay in a layer of their own.

**Fix:** `drop` looks at all uncommitted layers.

**Cost:** None.

**Test:** `working_copy::releasing::a_second_drop_beside_a_conflict_copies_the_version_that_it_gives_up`.
