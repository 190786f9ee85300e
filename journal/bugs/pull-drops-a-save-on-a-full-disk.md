# On a full disk, a pull could drop a file that had just been saved

Tier 2. It has no case.

**How it showed.** It was found by reading. If a step had no room to keep the file that it replaced or deleted, it fell back to a plain rename or an `unlink`. In an overlay, the attempt to keep a large file takes long, so a save that waited for it came just before that fallback.

**Cause.** The fallback was meant to keep a full disk from blocking a plan, and assumed that nobody had changed the file.

**Fix.** The fallback is gone, so such a step fails and the plan waits for room. To make that rare, a plan in an overlay is refused beforehand if the files that it must copy out of the lower layer do not fit.

**Test.** `a_pull_drops_no_file_unseen_when_there_is_no_room_to_keep_it` and `a_pull_in_an_overlay_changes_nothing_if_the_files_that_it_replaces_do_not_fit` in `crates/cli/tests/e2e/working_copy/plans.rs`. Both failed with the sources from before the fix. They show that the fallback is not taken, and do not race a save against it.

**Attempt to break it.** An independent review ran `pull` in all three kinds of working copy, on a tmpfs without blocks, and on a tmpfs and an ext4 without inodes. It failed and kept the local edit, `status` still worked, and the next `pull` with room gave the right files. No save was raced against it.

**Cost.** A pull in an overlay needs room for the old files that it replaces or deletes, until it ends. If the disk fills during a plan, only the commands that read work until there is room.
