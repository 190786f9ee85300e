# Nodes took a bare mount point for the blob store

Tier 1. Cases: `log-cache-restart-lets-contents-go-to-a-bare-mount-point`, `check-unmounted-store-gives-final-errors`.

**How it showed.** A regional cache restarted while the volume was unmounted. A land was then acknowledged, its content went beneath the mount point, and the replicas dropped their copies. With the volume unmounted, lands and `backup` also got final errors that called stored contents missing.

**Cause.** Only a starting replica looked for the subfolder `founders`. A running replica was stopped only by the absence of the subfolders for objects, and a starting cache created those. A read took every missing file for an absent object.

**Fix.** Replicas and regional caches look for `founders` before and after each batch of writes, before they delete staged weeks, and before they report an object as absent. Without it, the blob store is unavailable. They create nothing in a folder that lacks it.

**Test.** `a_bare_mount_point_takes_no_contents_and_denies_none` in `crates/server/node/tests/replicas/contents.rs`. It failed without the fix.

**Attempt to break it.** The independent check found that a cache which started during the unmount exited if its path to the folder contained `..`. The path is now resolved, which `a_node_starts_before_its_folder_is_mounted_and_creates_nothing` in `crates/core/store/tests/store/blob.rs` checks. An independent review read the fix. A write could still go beneath the mount point if the volume left just after the first look and returned just before the second. That was not tried.

**Cost.** Two `stat` calls for each batch of writes, and one for each absent object.
