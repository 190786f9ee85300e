# One job filled a shared node cache's memory

Tier 2. Cases: `job-one-job-fills-the-caches-memory`.

**How it showed.** One overlay held 30 MB of a limit of 32 MiB, so the files of other jobs went to the disk.

**Cause.** The memory had one limit, and no shares.

**Fix.** Each file in memory is charged, for as long as it exists, to the user and the container that fetched it. A container may have half of the limit, and a user three quarters. When a share is full,
that caller's own idle segments are evicted first, and then its files go to the disk. Nothing is refused.

**Test.** `a_caller_fills_only_its_share_of_the_memory_and_its_idle_files_make_way` in `crates/client/checkout/tests/methods/memory.rs`. It failed with `payer` returning `None`.

**Attempt to break it.** Ran its case, which held. Three users shared 16 MiB for 20 MB of large files and 9 MB of others, through 170 restarts, and every overlay had the right bytes. Read that only
idle segments are evicted, and that an overlay's files outlast their segment.

**Cost.** A machine whose jobs all run as one user uses only three quarters of the limit, or half if they share one mount namespace. Raise the limit there. A job can still keep files in memory that
others have fetched, and those stay charged to the others.
