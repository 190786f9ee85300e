# A hanging folder used up a node's threads, or kept it from starting

Tier 3. An independent test of the replicas found it. Cases: `log-hanging-folder-store-stops-all-lands` and `log-hanging-second-store-keeps-replicas-from-starting`.

**How it showed.** While the store's file server hung, the leader gathered 562 threads and refused every land. A restarted node never answered if one of its two folders hung.

**Cause.** A call that was given up lost its permit but kept its thread, in the pool that all work shares. A node also opened each folder on its starting thread.

**Fix.** Every call to a folder runs in a bounded lane, on threads that nothing else uses or waits for. A node touches a folder only there.

**Cost.** A node's read fails, retryably, once the folder has made no progress for 3 s.

**Test.** `calls_that_hang_fail_and_take_neither_more_threads_nor_the_runtimes_own`.
