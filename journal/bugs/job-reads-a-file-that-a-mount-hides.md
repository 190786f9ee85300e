# A job read a file that a mount hid, through its overlay

Tier 2. Cases: `job-reads-a-file-that-a-mount-hides`.

**How it showed.** Root hid a file in a job's folder by mounting over it. The job moved the folder that held the file into its checkout's upper folder, and read the hidden bytes through the overlay.

**Cause.** Overlayfs shows its layers without the mounts inside them, and the node cache mounted it with no regard for those.

**Fix.** Looking into the upper folder would not do, because the job can move a folder there after the mount. The node cache now reads the job's mount table, and refuses the overlay if any mount on the same
file system hides something and lies in a folder that the job may rename (`attach/hidden.rs`). Mounts on empty files and folders, and other working copies, hide nothing. A mount that is made later is not
seen, but until then the job could have opened the file.
A job that may mount passes this check if it first drops or covers the mount. That gains it nothing, because it can mount an overlay of its own on the same folder, and the kernel copies the same mount for both.

**Test.** `a_job_that_could_move_a_hidden_file_into_its_layers_gets_no_overlay` in `crates/cli/tests/e2e/containers/hostile.rs`. It failed with the call of `refuse_to_uncover` removed.

**Attempt to break it.** Ran it with a job that had dropped the mount with `pivot_root`, and with one that had covered it. Both got an overlay. Linux 7.3 refused the hidden file with `ESTALE`, inside the job's namespace
and through `/proc`, and did the same in an overlay of the job's own. `an_overlay_shows_a_job_that_may_mount_no_more_than_its_own_overlay_would` now checks that on whatever kernel runs the tests. No other kernel was tried.
A job that could mount only FUSE did get past the check, which is [fixed](job-fuse-folder-makes-a-node-cache-wait.md).

**Cost.** Each overlay on the shared socket reads the mount table on one more thread. A job that is refused gets plain files, and `--resume` fails with the reason. The rights are judged by owner and mode,
so a folder that any group may write to counts as one in which the job may rename, and the host's root may rename everywhere. Capabilities of other users are not considered.
