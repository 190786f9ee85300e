# A power cut brought back files that a plan had deleted in a mount

Tier 2. Cases: none.

**How it showed.** An independent review cut the power in the middle of a `backout` in a mount. The next command finished the backout, but two deleted files were back. The slots of plans had brought this bug.

**Cause.** The rename into the slot had reached the disk, but the mount's whiteout had not. The slot said that the step was made.

**Fix.** A deletion does not count as made while the mount shows the base's own file at its path.

**Test.** `a_plan_deletes_again_what_a_power_cut_has_brought_back_in_a_mount` in `crates/cli/tests/e2e/working_copy/power.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and the order of its syncs, and found nothing. It did not cut the power.

**Cost.** None.
