# `backout` hid a tracked file that it had moved aside

Tier 2. It has no case.

**How it showed.** A random day failed because a word no longer counted. A backout restored a file where a local commit had a folder, and moved that folder to a name that ends in `~local`. An ignore rule matched the folder's files. `status` then showed the committed files as deleted, and not as added under their new names.

**Cause.** A rule does not hide a tracked file, but the moved files were new files.

**Fix.** A move aside force-tracks the files that the tip has. The ignored files beside them stay hidden.

**Test.** `a_tracked_file_that_a_backout_moves_aside_is_not_hidden_by_a_rule` in `crates/client/working-copy/tests/working_copy/own_versions.rs`. It failed with the fix taken out.

**Attempt to break it.** A review ran a backout that moved aside a folder with a committed file and an ignored one. The first landed under its new name, and the second stayed hidden.

**Cost.** None.
