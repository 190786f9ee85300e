# A landed symlink could block every command in a mount

Tier 2. Cases: `wc-landed-symlink-blocks-every-command-in-a-mount`.

**How it showed.** Somebody landed a symlink whose target looked like a mount's stub, in a folder that the mount's user had made anew. After `pull`, every command failed with "Invalid argument".

**Cause.** The mount refused to store such a target, and the saved plan needed that symlink.

**Fix.** The mount stores such a target behind an escape. The escape is random for each mount, so no landed target needs escaping in turn.

**Test.** `a_mount_can_hold_a_symlink_that_looks_like_a_stub` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix.

**Attempt to break it.** An independent review pulled such a symlink into a bypassed folder, and found `symlink-in-a-bypassed-folder-becomes-another-file`.

**Cost.** A node cache at a0f6f1e shows such a symlink with its escape.
