# An upgrade or a restore lost a renamed owner's block from release 0.2.0

**Tier** 1. **Found by** an independent test of votes, names and restores.

**How it showed.** An owner with a bound name blocked a draft under 0.2.0, and was renamed. After the next upgrade or restore, the draft landed.

**Cause.** The raise to feature level 6 judged each old audit event by the newest bindings. So the owner seemed to have lost his first name at the moment when he got it.

**Fix.** The raise replays the bindings in memory, and judges each event by those of its time.

**Cost.** The raise holds one row for each name in memory, once.

**Test.** `the_history_of_names_is_the_same_whenever_the_feature_level_rises`.
