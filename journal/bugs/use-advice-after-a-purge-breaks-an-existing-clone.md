# After a purge, plain clones failed and the advice broke existing ones

**Found by** an independent test of a week's work, and a review of the recorded limitations.

**How it showed.** Every plain `git clone` failed for good. An existing clone was told to use `--depth 1`, after which Git replayed the landed history and stopped in conflicts.

**Cause.** A pack must hold every file of its commits. The one text of advice suited only new clones.

**Fix.** A new clone's [history ends after the purged file](../307-unasked-boundaries.md). The refusal gives an existing clone the two commands that work.

**Cost.** Each clone asks for the tombstones. If it needs a purged file, its trees are walked three times.

**Test.** `after_a_purge_a_new_clone_works_and_the_advice_brings_an_old_one_up_to_date`
