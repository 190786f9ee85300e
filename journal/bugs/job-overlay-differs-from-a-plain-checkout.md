# An overlay differs from a plain checkout (partly open)

Tier 3. Cases: `job-overlay-differs-from-a-plain-checkout`. Found by an independent test of the clients.

**How it showed.** Moving a folder with a long path fails with `EXDEV`. A memory map that was made before a file's first write keeps the old bytes.

**Cause.** Overlayfs records a moved folder's old path, and refuses if that exceeds `redirect_max`, which is 256 bytes. A first write copies the file to the upper layer, and an existing map stays on the lower file's pages.

**Fix, for the first fault.** `auto`, `volatile` and `memory` write plain files if a folder's path is that long. Only `--method overlay` still meets the limit.

**Why the rest stays.**

| Way | Why not |
|---|---|
| Raise `redirect_max` | It is a parameter of the kernel module, so it would change every overlay on the machine. An operator may do that |
| Copy a file up when it is mapped or opened for reading | Overlayfs has no such option, and tells no process of an `mmap` |
| Copy every file up in advance | That is `--method plain` |
| Write through to the lower file | Jobs share the lower files |

**Cost.** A checkout with such a folder takes as long as a plain one.

**Test.** `a_folder_with_a_long_path_can_be_moved_in_a_default_checkout` in `crates/cli/tests/e2e/next_job.rs`. It failed before the fix.
