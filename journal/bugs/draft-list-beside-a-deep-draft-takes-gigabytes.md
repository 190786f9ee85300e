# A list of drafts beside a deep draft took gigabytes

**Tier** 2. **Found by** an independent test of the core. The check for new files in renamed folders brought it in, and no release has it.

**How it showed.** With one saved draft of 140 very deep paths, each list of drafts took 600 MiB. Four lists at once made lands of another token fail.

**Cause.** The check copied the path of every folder above every new file into a set, on an async thread and outside any budget. It did the same for moved files.

**Fix.** A worker thread walks the path index from the top, and stops at the first folder that is untouched or empty. A move is kept as a path and a range of depths. See [entry 475](../475-finding-a-renamed-folder-at-a-bounded-cost.md).

**Cost.** None.

**Test.** `a_list_beside_a_draft_with_very_deep_paths_takes_little_memory` fails without the fix.
