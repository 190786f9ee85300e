# Commands made a private file readable by others

Tier 2. Case: `wc-pull-and-unshelve-open-a-private-file`.

**Found by** an independent test.

**How it showed.** `pull`, `unshelve`, `revert` and `undo` turned the mode 0600 into 0644.

**Cause.** Every new file got the mode that the umask allows.

**Fix.** A new file gets no right that the private file it replaces denied to others. The working copy remembers the modes of the private files that it removes. The folder of local contents is closed before it gets a private file, and displaced copies are always private.

**Cost.** One more `stat` for each file that is written or stored.

**Test.** `no_command_opens_a_private_file_to_other_users` in `crates/client/working-copy/tests/working_copy/private_files.rs`.
