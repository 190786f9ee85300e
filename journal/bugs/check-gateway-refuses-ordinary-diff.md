# A Git gateway refused the diff of 20 one-line files as too large

Tier 3. Cases: `check-gateway-refuses-ordinary-diff`.

**How it showed.** A regional cache gave the diff, but the gateway answered 413, "this request needs 268436913 bytes of memory".

**Cause.** The gateway reserved 8 MiB for each stream that it relayed, until the request ended. A diff opens two streams for each file.

**Fix.** The reservation ends with its stream.

**Test.** `a_diff_of_many_files_is_the_same_as_on_a_cache` in `crates/cli/tests/e2e/git_gateway/node.rs`. It failed without the fix.

**Attempt to break it.** An independent review sent a gateway eight requests at once for a diff of 400 files, three of them with 20,000 lines. Each answer was the same as a cache's.

**Cost.** None.
