# Telling a volume from the folder beneath it

## What holds today

Only the first of these three rules. [The other two were deleted](522-no-copying-between-volumes.md).

1. The replicas drop a content only after a seal that is newer than its put, unless both of two stores have it. So every folder that passes has all dropped contents.
2. A replica notes the store's mount point in its data folder, and leaves a label on the volume. While nothing is mounted there, it refuses a folder without the label.
3. A replica holds the folder open. If a copy is mounted over it, the replica reads the covered folder through that handle, and gives the copy every file that it lacks.
   If the copy lacked the newest seal, the replica stays with the covered folder until it restarts, and updates the copy after each seal. So the copy may go again, or take over.

## The problem

Seals came from a timer and from a list of activities, which lacked the lands on branches. And a copy with the newest seal could gain the next one, so that the real volume was refused.

## The options

| Option | Verdict |
|---|---|
| All I/O through one held handle | The cluster would go on writing beneath a newly mounted volume, or into a folder that the operator has moved away. Not built |
| Refuse a folder that is no longer a mount point | A store could never move off its volume, and a passing bind mount would lock it out. The label ends both problems, because a true copy carries it |
| Move to an older copy as soon as it is up to date | Built, and undone: a snapshot that was mounted by mistake would have taken the new contents away with it |
| A seal before each release with two stores too | Built, and undone: `an_older_copy_of_a_store_is_filled_again` failed, because the older copy then needed an operator |

## Cost

With `stored_keep_s` under a minute, or while room is short, the leader writes up to one seal a second. Each replica checks the folder four times a second. A volume above the store's folder cannot be unmounted without `-l` while a replica runs.

## What is left

If the cluster runs on the old folder, is stopped, and the volume is mounted only then, the volume is refused. Nothing is lost, and the message says to copy the files from beneath.
