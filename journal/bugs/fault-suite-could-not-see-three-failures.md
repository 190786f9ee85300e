# The fault suite could not see three kinds of failure, and two fuzzers could not run

Tier 3. It has no case.

**How it showed.** A review found that a run passed if a node cache panicked, if every command in a held checkout said "try again" to the end, or if an attacker's request got an internal error. The first run of `scripts/fuzz` since its repair stopped `backup` and `bundle` within seconds.

**Cause.** No check looked for those three failures. The fuzzer `backup` did not count the item that marks an empty backup. The fuzzer `bundle` took rayon's threads, which live as long as the process, for a leak.

**Fix.** The suite reads a node cache's log after every job. After the last fault, each kind of working copy must be made, pulled and read. An attack fails if the attacker gets the status 500. The two fuzzers expect the marker and the threads.

**Test.** The changes are themselves tests. The suite reported a panic that was planted in the log, and a program whose `pull` always exits 75. No 500 was planted. No limit, seed or earlier part of a workload changed.

**Attempt to break it.** Read only. Each change to the suite adds a way to fail and removes none. The check of recovery begins after the last repair and retries for 90 s, so the faults that it injects
itself do not fail it. The fuzzer `backup` still compares an exact count, and `bundle` still reports any thread that an input starts.

**Cost.** A run of the suite with holders takes a few seconds longer.
