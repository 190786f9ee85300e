# `pull --abort` put the wrong file in the place of one that was moved aside

Tier 2. It has no case.

**How it showed.** A random day failed with "the abort did not go back". A pull deleted the tracked file `c~local`, and then moved the user's folder `c` to that name. The abort left the tracked file at `c`, and the folder at `c~local~local`.

**Cause.** The new name only had to be free after the pull. The abort restored the tracked file first, and then moved it back as if it were the folder.

**Fix.** A pull does not choose a name that the old base, a commit or an uncommitted edit from before the pull has. If the trunk cannot be asked about the old base at that moment, the name counts as free, so that the plan can finish. An abort then mixes up the two names as before, but loses neither file.

**Test.** `a_folder_is_not_moved_aside_to_a_name_that_an_abort_needs` in `crates/client/working-copy/tests/working_copy/own_versions.rs`. It failed with the fix taken out.

**Attempt to break it.** A second reader read the change, and ran aborts in a checkout and in a mount. The name with `~local` was a folder that the pull deleted, a file that the pull deleted, and a file that the user had deleted. Each abort went back, and the first two fail at 90c934e. An abort after a plan that finished without the trunk was not run.

**Cost.** One request for each file or folder that a pull moves aside.
