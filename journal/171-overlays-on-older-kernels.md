# 171. Overlays on kernels before Linux 6.16

## What holds today

On such a kernel, a job gets an overlay if it is the node cache's own user, shares its mount namespace, and has [a tree](138-trees-that-jobs-inherit.md). Any other job gets plain files, as before.

## The problem

Most fleets run Linux 5.15 to 6.8. Their overlayfs takes layers only as paths in the mounter's own namespace, and the node cache's tmpfs is attached nowhere.

| Where the layers meet | Verdict |
|---|---|
| In the machine's namespace | A path would lead to every job's files, and a killed node cache would leave a mount behind |
| In a copy of that namespace | A lasting copy keeps released overlays alive. A short-lived one will not do, because the tmpfs can be attached only once |
| **In a namespace that holds only the tmpfs** | Chosen. A copy of the job's folder is attached there for the moment of mounting |

That namespace has a root of its own. If the job's folder were attached within the node cache's tmpfs, the janitor could delete the job's work after a crash.

Newer kernels keep the way by descriptors, which images and idmapped layers use. The release number chooses between the two, so that a test can choose with `setarch --uname-2.6`.

## What was run

Debian's Linux 6.1.176 ran under QEMU, with the job's folder on ext4. `auto`, `volatile`, `--resume`, `--reuse`, `gzip`, moving a folder, `land` and `release` all worked there. So did the library's tests of inheritance and of leftover processes.
Preloading was not run there, nothing was timed, and neither 5.15 nor 6.8 was booted.

A job in a container still needs 6.16. Its checks use `statmount` and unique mount ids (6.8), the peer's pidfd (6.5) and `open_tree_attr` (6.15).
