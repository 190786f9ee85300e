# A mount lost a file's time and inode number when the kernel forgot the file

Tier 2. Cases: `wc-mount-makes-a-stale-generated-file-look-fresh` and `wc-mount-renumbers-its-files-under-tar`.

**How it showed.** After an unrelated pull, a generated file looked newer than its edited source, and `make` left it stale. After a restart of the node cache, `make` compiled 398 unchanged files.
When the kernel dropped its cached names during an extraction, `tar` took its own files for others, and left an empty file in place of a symlink.

**Cause.** A file's time and number lived only in its inode in memory. A new inode got the next number, and the time of the base's last move.

**Fix.** The times of changed files are kept in a journal, and a number is computed from the file's name and folder. See [entry 112](../112-times-and-numbers-in-a-mount.md).

**Tests.** `a_time_changes_only_with_the_content_across_pulls_and_restarts` and `a_file_keeps_its_inode_number_when_the_kernel_forgets_it` in `crates/client/mount/src/tree/tests.rs`.
`a_time_changes_only_with_the_content_even_if_the_node_cache_misses_the_pull` in `crates/cli/tests/e2e/working_copy/mount.rs` kills a pull at each of its calls to the node cache.

**Cost.** 16 bytes on disk for each path that has changed, and one more sync in a pull. A renamed file's inode stays in memory until the file is deleted.
