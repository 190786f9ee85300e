# In a mount, undoing a pulled change just after a killed pull was silently reversed

Tier 2. Cases: none.

**How it showed.** An independent review killed a pull just after the mount had moved, and restored a file's old text exactly. The next command wrote the trunk's text again, and exited 0.

**Cause.** Such a file became a conflict only if it differed from both versions.

**Fix.** A file that was touched around the move, and holds the old version, becomes a conflict too. The move is not recorded as done before that, so a second kill changes nothing.

**Test.** `undoing_a_change_just_after_a_mount_has_moved_is_kept_or_becomes_a_conflict` and `a_second_kill_does_not_end_the_doubt_about_an_edit_after_a_mount_has_moved` in `crates/cli/tests/e2e/working_copy/plans.rs`. They failed without the fix.

**Attempt to break it.** An independent review killed a pull in a mount at six points, and killed the next command too. Where the mount had moved, it restored a changed file and a deleted file between the two kills. Both were kept.

**Cost.** None.
