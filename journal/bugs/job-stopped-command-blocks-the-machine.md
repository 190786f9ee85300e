# A stopped command made every other command of its user hang

Tier 3. Cases: `job-stopped-command-blocks-the-machine`.

**How it showed.** In run 2611 of the independent check, a `backup` was stopped with SIGSTOP. Twelve other commands on its machine hung until it continued.

**Cause.** Every command locks the file with the highest trunk number that the machine has seen, and waited for that lock without a bound.

**Fix.** A process waits 50 ms for the lock, and then only reads the file. It must not write there, because the holder may continue and write a lower number over it. So it saves a higher number as the name of an empty file in `heads/TRUNK.pending`. Every process reads that folder too, and the next holder of the lock moves its numbers into the file. The head therefore still never goes back.

**Test.** `a_stopped_holder_of_the_lock_neither_blocks_others_nor_lowers_their_floor` in `crates/client/client/src/floor.rs`. It was not run without the fix, where it would wait for its own lock for ever. The case showed the bug, and holds now.

**Attempt to break it.** An independent review ran 1,979 `head` commands beside lands and a paused replica, while another process kept taking the lock for up to 2 s and then wrote back what it had read. No head went back. The test failed when no pending number was saved. By reading, a pending number of an earlier era never outranks a later era, so the head does not stay too high after an accepted loss. The review found that [a process with a deleted file removed pending numbers](job-process-with-a-deleted-head-file-removes-pending-numbers.md), and fixed that.

**Cost.** Each use of the file makes one more system call. Older programs still wait for the lock, and see a pending number only once a newer program has moved it into the file.
