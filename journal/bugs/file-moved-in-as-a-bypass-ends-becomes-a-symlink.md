# A landed file that was moved into a folder as its bypass ended became a symlink

Tier 2. It has no case.

**How it showed.** A file was renamed into a large folder while `bypass --undo` ran for that folder. Afterwards it was a dangling symlink.

**Cause.** A moved file is stored as a stub. The end of a bypass unmounts the folder, and then escapes every symlink there that looks like a stub. The same gap lay between the search for stubs and the start of a bypass, and between the start of a mount and the return of its bypasses.

**Fix.** During those three steps, the mount refuses a rename into or out of the folder, as the kernel does while the folder is bypassed. The search holds the tree's lock, so no rename within the folder can pass it.

**Test.** `a_landed_file_that_is_moved_into_a_folder_as_its_bypass_ends_stays_a_file` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed with the binary of 978f3a5.

**Attempt to break it.** Read the change and ran its test. Both kinds of rename check the fence, and a hard link needs a real file, so no stub can enter. Nothing was found.

**Cost.** The mount answers no request while `bypass --undo` searches the folder.
