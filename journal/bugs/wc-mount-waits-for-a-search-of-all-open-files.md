# Starting a mount waited for a search of every open file on the machine

Tier 3. It has no case.

**How it showed.** In runs 2610 and 2611 of the independent check, twelve `mount` commands took 41 s to 131 s. Commands on separate clusters ended at the same moment.

**Cause.** [An earlier fix](wc-mount-shows-old-bytes-after-an-edit-from-beneath.md) reads one link in `/proc` for each open file of each process, with no bound. A debug build started a mount in 0.2 s, and in 14.7 s once idle processes held two million descriptors. That fits the records, where the delay grew from 15 s to over 60 s and then ended for all at once. The records do not show which processes ran then. A process that waits in `exec` for a silent FUSE server was tried too, and did not delay the search.

**Fix.** The search runs on a thread of its own, and the node cache waits 3 s for it. If it has not ended by then, the mount assumes that a program is beneath it, which is slower but never wrong. No other search starts for a minute, or while that thread lives.

**Test.** `a_mount_starts_and_shows_edits_from_beneath_although_proc_cannot_be_searched` in `crates/cli/tests/e2e/working_copy/mount.rs`. It failed with the program from before the fix. Beside two million descriptors, a mount now starts in 3.1 s. That test went with the search, and `a_mount_shows_an_edit_that_comes_through_a_bind_mount` has taken its place.

**Attempt to break it.** An independent review ran the test and read the code, and found nothing. A search that ends late never answers no. A mount that starts without an answer makes the same checks as one with a program beneath it. [A later fix](wc-mount-misses-an-edit-by-an-unseen-way.md) removed the search altogether, with its deadline and this test.

**Cost.** On a machine with more than several hundred thousand open files, a mount checks each file at every use, and about one command in a minute waits 3 s.
