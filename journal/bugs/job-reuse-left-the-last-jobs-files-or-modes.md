# `checkout --reuse` left the next job the last job's files or modes

Tier 2. Both bugs broke the promise that nothing is left from the last job.

## A shell in an overlay kept the old files

**How it showed.** A runner entered its overlay checkout and ran `trunkline checkout . --reuse`. The command reported trunk 2 and exited 0, but `cat` in that shell still gave the file of trunk 1. So the job would have tested the wrong revision.

**Cause.** The command detaches the old overlay, and a process keeps the mount that it is in. The command already chose plain files for the current folder, but that helps only if the folder was no mount before.

**Fix.** The command refuses to replace an overlay or a mount that holds the current folder, before it changes anything. No program can move its parent to another folder, and a warning would leave a script building the old files.

**Test.** `a_mount_is_not_reused_from_within_where_the_old_files_would_stay_in_sight`.

## A kept folder handed on its ACL

**How it showed.** A job gave a folder of a plain checkout a default ACL. The next job's new files there had the mode 666 under the umask 022. A changed owner and other extended attributes stayed too.

**Cause.** A file's ctime shows every change to it. A folder's ctime also changes with its entries, so folders were kept unchecked, and only their modes were reset.

**Fix.** A folder stays only if it has the owner, group and extended attributes that a new folder gets. That costs one system call for each folder without attributes.

**Test.** `no_folder_keeps_the_attributes_that_the_last_job_gave_it`.

## What the same search did not find

Four runners made 9,004 checkouts with `--reuse`, of which 2,358 were overlays, at six revisions and under three umasks. Each job changed its files, or left a descriptor of its overlay open and went on reading and writing through it.
1,335 more commands were sent a signal, and the node cache was killed 111 times. One of the three runs had 9 MB of memory for trees. No job saw a wrong byte, mode or link count, or another job's file, and no overlay had a time from before its checkout.
