# An overlay's files lacked the group of their folder

Cases: `job-overlay-lacks-the-group-of-its-folder`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** From 256 files on, the members of a set-group-id folder's group could not read a checkout in it.

**Cause.** The files of a mount are not made in the folder, so they inherit neither its group nor its default ACL.

**Fix.** `auto`, `volatile` and `memory` write plain files in a folder that has the set-group-id bit or an ACL. With `--method overlay`, the mount's root gets the folder's ACLs.

**Cost.** Such folders lose the speed of an overlay. That includes a Kubernetes volume with `fsGroup`.

**Test.** `files_get_the_group_of_a_folder_with_the_set_group_id_bit` in `crates/cli/tests/e2e/next_job.rs`.
