# After a restore from an older backup, `pull --reattach` replayed no commits

Tier 3. Case: `wc-reattach-of-an-unmounted-overlay-replays-no-commits`.

**How it showed.** A cluster was restored from a backup that was older than a working copy's base. `pull --reattach` refused, and copied the files of each commit to `.trunkline/displaced/`.

**Cause.** A pull replays commits from their base, and the restored trunk does not have that base.

**In release 0.1.0.** No fix was built, because each small fix can lose work.

- A checkout could compare its list of files with the restored head, and move there. But its files may be the last copy of the lost lands, and the move would overwrite or delete them.
- The difference could become a local commit instead. But the working copy knows the id of only its base, so it cannot prove where the two histories part. It would take what has landed since the restore for lost work, and that commit would undo those lands.
- A commit that changes a file of a lost land needs that land's version as the ancestor of a merge, and the cluster no longer has it.
- A mount has no list of its base's files, and can no longer fetch their trees.

A sound fix needs working copies that record the ids of their earlier bases, and a place that keeps the files of the lost lands. Until then the command changes no working file and no commit, and the user copies the work into a new working copy.

**Cost.** None.

**Fixed for checkouts in 0.2.0.** A checkout lists its base's files, so it compares that list with the new head, and the rest is an ordinary pull. If the ancestor's content is lost, the file counts as added on both sides. The files that the pull replaces are copied to `displaced`, because they may be the last copies of lost lands. The pull cannot be aborted, since there is no base to go back to. The tests are in `working_copy::lost_lands` and `working_copy::restored`.

A mount lists nothing. Its private folder holds whole files, some of which a pull has only pinned there, and nothing says from which version each was edited. Laying them over the new head would silently undo the lands in between, and calling each one a conflict needs a mount to be served, which needs a base. An unmounted overlay checkout cannot be mounted without its base either. Both still get the files of their commits copied out, so nothing is lost.

**Then fixed for mounts.** The base that a mount is served on need not be the one that its work was written on. `pull --reattach` gives the stopped mount the head as its base, and records the lost base's id in the same write. Whichever command opens the mount next first replays the work, so a kill in between lands nothing unseen. The first version had no ancestors, so every edited file conflicted, and the independent check refused that. Now each commit and pull records the base's files at the committed paths. Any other edit conflicts if the trunk's file differs, and counts as added if the trunk has none. Starting from the empty base 0 was rejected: it drops every deletion, and has no ignore rules. The test is `a_mount_of_a_lost_land_replays_its_work_and_overwrites_nothing_unseen`.

**Attempt to break it.** Six mounts and a checkout were reattached after a restore. They had committed and uncommitted renames, deleted folders, a file added and deleted again, and files and folders in each other's way. No land of a colleague was overwritten. But a commit that only moved a file of a lost land could never land, since it held no copy of the content. A checkout now stores that content from its working file, which `working_copy::restored` tests. A mount has no bytes for such a file.

**At first left open for an unmounted overlay checkout.** Its lower layer must be built from the lost base before it can be mounted, and its later pulls lie in the upper layer. Mounting it on the head would change the files under a base list that says otherwise. No code was tried for that.

**Fixed with [the working copy of snapshots](../164-a-working-copy-of-snapshots.md).** `pull --reattach` notes the new trunk's head in the state of an unmounted overlay, and has its lower layer built from that number. After the resume, the work moves from the listed base to exactly that number, so each file that shows through is already the right one. An unfinished pull is only a value, and is replayed like other work. The test is `work_on_a_lost_base_is_replayed_even_if_it_is_unmounted_or_in_the_middle_of_a_pull`, which also checks that no hint names `pull --abort`.
