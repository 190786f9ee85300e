# An administrator's lands ran so far ahead of derivation that nobody could read the head

Tier 3. It has no case.

**How it showed.** An administrator landed 1.5 million files in lands of 1,000, eight at a time, on a release build with one replica. Derivation fell 468 lands behind. Another token's reads of the head took up to 2.8 s, and one of 16 failed with "still deriving".

**Cause.** A land stays charged to its caller while derivation is far behind, which slows that caller down. Administrators were exempt, so that an import could finish sooner.

**Fix.** The exemption is gone.

**Test.** `even_an_administrators_lands_slow_down_while_derivation_is_far_behind` in `crates/server/node/tests/replicas/derived.rs`. It failed without the fix. With the fix, the same load kept derivation within 97 lands, and none of 60 reads failed.

**Attempt to break it.** A review imported 419,000 files into three replicas, including one commit of 120,000, and the import finished. It also stopped derivation for good during an import of 319,500 files. That import failed for [another reason](an-import-fails-while-derivation-is-stopped.md). With that fixed, it finished in 26 s on a debug build. A land stays charged for at most 10 s, and an import retries for 120 s.

**Cost.** A large import goes no faster than derivation. On a busy machine, a million files in lands of 900 took 18 s with the exemption, and 39 s with a token that did not have it. The load above took 27 s before the fix. After it, 1.3 million files had landed in 80 s. Each figure is from one run.
