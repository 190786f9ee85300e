# A commit that had moved a lost content could not land

**Who found it.** An attempt to break `pull --reattach`.

**How it showed.** The reattach succeeded, and each `land` then failed until the commit was dropped.

**Cause.** A commit holds no copy of a file that it only moves, and neither does a mount.

**Fix.** The reattach stores each such content if any cache still has it. Otherwise the file leaves the commit as a conflict, and the rest can land.

**Cost.** A reattach fetches the moved contents that the new trunk does not have at the same paths.

**Test.** `working_copy::restored::a_commit_that_moved_a_lost_content_lands_without_it_after_a_conflict`.
