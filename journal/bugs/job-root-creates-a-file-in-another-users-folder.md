# A job that ran as root without capabilities had a file created in another user's folder

Tier 2. Cases: `job-root-creates-a-file-in-another-users-folder`.

**How it showed.** The job moved the parent of another user's folder into its upper folder, and edited a file at that path. Overlayfs copied the file up into the other user's folder.

**Cause.** A job with the node cache's own user id got no idmapped upper layer, so the copy was made with the mounter's capabilities.

**Fix.** Every caller of the shared socket gets the idmapped upper layer, in which nothing of another user's can be written.

**Test.** `an_overlay_of_the_hosts_root_creates_nothing_in_another_users_folder` in `crates/cli/tests/e2e/containers/hostile.rs`. It failed with the old condition put back.

**Attempt to break it.** Ran its case, which held. Root outside a container made, read and released overlays through the shared socket, with the commands of a0f6f1e, 978f3a5 and this commit.

**Cost.** In such a job's overlay, `chown` to another user fails and other users cannot write, as in every other job's. Files that it gave away before the upgrade are read-only after `--resume`.
Its folder must be on a file system with idmapped mounts. The kernel wants `CAP_SETFCAP` for a mapping of user 0, so the systemd unit gains that capability. Without it, such jobs get plain files.
