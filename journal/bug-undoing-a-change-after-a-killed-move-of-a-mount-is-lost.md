# In a mount, undoing a pulled change just after a killed pull was silently reversed

Tier 2. Cases: none.

**How it showed.** An independent review killed a pull just after the mount had moved, and restored a file's old text exactly. The next command wrote the trunk's text again, and exited 0.

**Cause.** Such a file became a conflict only if it differed from both versions.

**Fix.** A file that was touched around the move, and holds the old version, becomes a conflict too. This doubt is not saved, so it is still lost if the next command is killed as well, between saving its steps and merging them.

**Test.** `undoing_a_change_just_after_a_mount_has_moved_is_kept_or_becomes_a_conflict` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix.

**Attempt to break it.** None yet.

**Cost.** None.
