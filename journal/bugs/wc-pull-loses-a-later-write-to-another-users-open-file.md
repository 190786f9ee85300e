# A pull lost a later write to another user's open file

Tier 1. Cases: `wc-pull-loses-a-later-write-to-another-users-open-file`. Found by an independent test of the clients.

**How it showed.** A program wrote through a handle that it had opened before the pull. The line was nowhere afterwards.

**Cause.** The kernel gives no lease on another user's file, or on some network file systems. That failure counted as "not open", and the replaced file was deleted.

**Fix.** Such a file counts as open. Each command looks at its ctime, and reads it again only if that has changed. Nothing ever proves it closed, so it is deleted after 30 days, or beyond 2,000 such files or about 2 GiB.
The files that were written last stay longest. A search of `/proc` was rejected, because it sees neither other users nor other machines.

**Cost.** On such a file system, one synced record for each replaced file, the room for those files, and a few system calls for each in every command.

**Test.** `a_later_write_to_another_users_replaced_file_is_kept` in `crates/cli/tests/e2e/working_copy/open_files.rs`. It failed before the fix. No test uses a network file system.
