# A mistyped guard was weaker than none

**Found by** an independent test of faults that users of other systems have reported.

**How it showed.** After `--guard app,lib`, the queue landed a draft with no new run, although `app/api.h` had changed.

**Cause.** A runner's guard replaced the default, whether or not it named anything.

**Fix.** The replica looks the paths of a passed result up in the tested tree. It refuses an absent path that looks like a list or a pattern. For any other absent path, it adds the default guard.

**Cost.** A runner that lists absent files on purpose gets more reruns. A result with a guard needs the tested tree.

**Test.** `review::named_paths::a_guard_with_a_path_that_names_nothing_also_covers_the_default`.
