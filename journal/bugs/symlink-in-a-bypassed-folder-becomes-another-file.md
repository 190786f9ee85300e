# A landed symlink in a bypassed folder turned into another file

Tier 2. Cases: none.

**How it showed.** An independent review landed a symlink whose target looks like a stub, and pulled it into a bypassed folder. After `bypass --undo` it was a regular file with the content that its target named. `status` listed it as modified, so `land -m` would have landed it.

**Cause.** A symlink that is made around FUSE is not escaped.

**Fix.** The mount escapes such symlinks when a bypass ends, or cannot be restored. It refuses to bypass a folder that holds an escaped symlink.

**Test.** `a_symlink_that_looks_like_a_stub_outlasts_the_bypass_of_its_folder` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix. `bypass --undo` escapes the symlinks after the unmount, so a landed file that is moved into the folder during that walk could be taken for a symlink. [That is fixed too](file-moved-in-as-a-bypass-ends-becomes-a-symlink.md).

**Cost.** `bypass --undo` walks through the folder once.
