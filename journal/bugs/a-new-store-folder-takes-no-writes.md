# Running replicas could not write to the empty folder that replaced a lost blob store

Tier 3. It has no case.

**How it showed.** The blob store's folder was deleted while replicas waited for it, and was made again with only `founders`, as the guide says. A single replica went on waiting for the blob store. Three replicas took lands, but stored neither contents nor a record of their position.

**Cause.** A node made the subfolders for contents and temporary files only when it started.

**Fix.** Before it writes to a folder that has its mark, a node makes those subfolders if the last of them is missing. It still never makes the blob store's own folder.

**Test.** `a_running_node_writes_to_a_folder_that_was_made_anew_with_only_its_mark` in `crates/core/store/tests/store/blob.rs`. It failed without the fix.

**Attempt to break it.** A review replaced the folder under three running replicas. They wrote nothing while it lacked its mark, and stored contents once it had it. They stored no record of their position in the next 18 s, because a leader of several replicas stores one only after an election or for a new member.

**Cost.** Each batch of writes makes one more system call.
