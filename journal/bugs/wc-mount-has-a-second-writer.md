# A mount's local work had other writers

Tier 1. Cases: `wc-folder-mounted-in-two-containers-undoes-a-land` and `wc-open-file-in-a-mount-misses-an-edit-from-beneath`.

**How it showed.** One container mounted a folder on a volume. A second container saw the folder as not mounted, mounted it too, and pulled. The first container still showed the old files, but its state now named the new base. Its next land undid a colleague's change without a conflict.
Separately, a program that was left beneath a mount could edit a file there, while a memory map in the mount kept the old bytes.

**Cause.** The upper layer was the covered folder itself, and nothing said who might write to it. The only lock was held while a mount started, and the mount table shows one namespace.

**Fix.** The upper layer and the state lie in `.trunkline/upper`, and the covered folder is read-only. A server holds a lock on the folder until it stops serving. `pull --reattach`, the only command that changes an unmounted mount's state, takes that lock too. See [entry 111](../111-private-folder-of-a-mount.md).

**Tests.** `a_folder_that_another_container_serves_is_not_mounted_or_changed` and `files_that_root_saves_beneath_a_mount_are_reported_and_kept` in `crates/cli/tests/e2e/working_copy/mount.rs`, and `crates/cli/tests/e2e/upgrades/mounts.rs`.

**Cost.** The changed files of an unmounted folder are harder to find. A refused second mount first waits 3 s for the other server to end.

**Attempt to break it.** A migration that was killed left a read-only folder writable, and with a new time. The marker file now records each folder's mode and time before the folder is emptied, and the kill test compares both again.
