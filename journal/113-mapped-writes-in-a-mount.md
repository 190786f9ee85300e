# 113. Finding the writes to memory maps in a mount

**What holds today.** Each command in a mount calls `syncfs`, and then opens and closes the files for which the kernel has sent pages. It repeats that until no new file appears. [Page 530](530-held-pages-in-a-mount.md) says what happens to pages that cannot be saved.

## The problem

A write through a memory map stays in the kernel, and `status` must see it. Closing any descriptor of a file writes its pages back, so each command [opened and closed every file that had ever been read](bugs/wc-status-in-a-mount-misses-an-open-memory-map.md). After one search of 18,000 files, `status` took 7.7 s.

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Keep closing every file, now that the kernel caches names | The cost still grows with all that has been read: two system calls for each file |
| Answer `open`, and so learn which files are open for writing | That is a request for each file, which is what made reads slow |
| `syncfs` alone | It starts the writes, but does not wait for them |
| `FUSE_HAS_SYNCFS` | It needs root and a recent kernel |
| **`syncfs` to reveal the files, and a close to wait for each** | Chosen. The cost grows only with the changed files |

A `statfs` after the `syncfs` is the barrier: one thread takes the kernel's requests in order, so the writes have arrived when it is answered.

The kernel may put off a write-back while three quarters of its background requests are in use. If those are writes, the next round finds the rest, and `a_mount_sees_writes_to_many_files_that_are_still_mapped` tests that with 900 files.
If they are reads that wait for the network, `syncfs` reveals nothing: with 900 of them, `status` said "Nothing to commit". So the limit was raised from 256 to 1,024, and a command exits with code 75 while more than 512 reads are waiting. A pull does not depend on this, because it writes back each file that it is about to replace.
