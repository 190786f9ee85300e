# The largest lands delayed all small lands, and passed their token's bound on memory (open)

Tier 2. Cases: `log-largest-lands-delay-small-lands`, `log-one-large-land-passes-a-tokens-memory-bound`.

Release 0.3.0 [keeps a land within the bound on memory](read-busy-connections-pass-a-tokens-memory-bound.md). Release 0.2.0 [loads a large land's rows before its verdict](../211-a-verdict-with-its-rows-at-hand.md), which leaves a fifth of the delay. Its test is `large_lands_through_every_replica_at_once_each_land_once`. The case now allows a delay of 0.05 s instead of 0.2 s, so that it shows what is left. The rest of this page describes 0.1.0.

**How it showed.** In a debug build, the slowest small land took 1.75 s beside a land of 149,000 files in new folders, and 0.10 s before it. Such a land made a replica grow by 122 MiB where `total_memory_bytes` was 32 MiB.

**Cause.** A land's verdict is one step of the log. That step reads and writes all the land's rows, so it holds them in memory together, and every later entry waits for it.

**Fix.** Only the repetition is fixed. After each large verdict, the next one waits three times as long as that verdict took, and at most 5 s. Every replica times the verdicts as it applies them. One token sent lands of 40,000 files to three replicas for 40 s, in a debug build at a load average of 250. Another token's small lands spent 33 s in waits of over 0.2 s before this change, and 15 s after it. But each delay is as long as before, so both cases still show their bugs. Refusing lands above the total would break the documented size of a land (P130), because the largest needs about 700 MiB and the total is 640 MiB. We tried that refusal. The case about memory then held, but at the default settings a land of 299,000 files with paths of 175 bytes was refused for needing 698 MiB. A higher default would let every token hold more, and two attacks already come within about 130 MiB of their limit (`b393457:reports/known-issues.md`). Both faults end only if the log judges a land in parts, and marks its paths as the fragments arrive ([023](../023-long-lands-in-the-log.md), [058](../058-bounding-what-a-land-costs.md)). That changes the land rule for every land.

**Test.** The two cases. A unit test in `verdict_pause.rs` covers the length of the pause. `after_a_large_verdict_the_next_one_waits_unless_an_administrator_sends_it` in `pacing.rs` checks that a large verdict begins the pause, and that the next one waits for it. It failed with the wait switched off.

**Attempt to break it.** We read that the pause changes no entry of the log, and that a land's patience grows by the pause that is left. Large lands that wait for the same pause race for the next turn, and the losers get a retryable error. We ran the simulation's tests with the pause, and they passed.

**Cost.** A land of over 32,768 files and folders may wait up to 5 s longer, unless an administrator sends it.
