# A private folder came back open to everyone

Tier 2. Cases: `wc-unshelve-opens-a-private-folder`. Found by an independent test of the clients.

**How it showed.** After `shelve` and `unshelve`, a folder of mode 0700 had mode 0755.

**Cause.** Only the permissions of files were remembered.

**Fix.** Before a move removes files, it records the private folders above them, and such a folder is made again with no more rights. An edited file that a rename takes out of a private folder becomes private itself.

**Cost.** One `stat` for each folder above a removed file.

**Test.** `no_command_opens_what_lay_in_a_private_folder` in `crates/client/working-copy/tests/working_copy/private_files.rs`. It failed before the fix.
