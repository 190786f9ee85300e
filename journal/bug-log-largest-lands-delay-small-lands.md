# The largest lands delayed all small lands, and passed their token's bound on memory (open)

Tier 2. Cases: `log-largest-lands-delay-small-lands`, `log-one-large-land-passes-a-tokens-memory-bound`.

**How it showed.** In a debug build, the slowest small land took 1.75 s beside a land of 149,000 files in new folders, and 0.10 s before it. Such a land made a replica grow by 122 MiB where `total_memory_bytes` was 32 MiB.

**Cause.** A land's verdict is one step of the log. That step reads and writes all the land's rows, so it holds them in memory together, and every later entry waits for it.

**Fix.** None was built. A pause after each large verdict would space the delays out, but each would be as long as before. Refusing lands above the total would break the documented size of a land (P130), because the largest needs about 700 MiB and the total is 640 MiB. Both faults end only if the log judges a land in parts, and marks its paths as the fragments arrive ([023](023-long-lands-in-the-log.md), [058](058-bounding-what-a-land-costs.md)). That changes the land rule for every land.

**Test.** Only the two cases.

**Attempt to break it.** There is no fix to break.

**Cost.** None.
