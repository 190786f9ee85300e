# A pull in a mount raised no `IN_CLOSE_WRITE` for an executable

Tier 4. Cases: `wc-pull-in-a-mount-raises-no-close-event-for-an-executable`. Found by an independent test of the clients.

**How it showed.** A watcher that waits for that event missed the new version of a script.

**Cause.** The event comes only from closing a file that was open for writing. An executable was not opened, because starting it would fail with `ETXTBSY` meanwhile.

**Fix.** The replaying thread is shown a stand-in inode under the file's name, and opens that. If another program looks up the new file before the replay, the kernel asks for no stand-in, and there is only `IN_MODIFY`.

**Cost.** Two more lookups for each changed executable.

**Test.** `a_pull_in_a_mount_raises_inotify_events_and_changes_nothing_more` in `crates/cli/tests/e2e/working_copy/watching.rs`. It failed before the fix.
