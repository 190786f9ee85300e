# Tokens with many paths filled a node's memory

Tier 2. Cases: `read-remembered-tokens-take-gigabytes`.

**How it showed.** 8,000 tokens of one limited administrator, each with 4,096 paths, held 1,767 MiB of a cache's memory.

**Cause.** A node remembered 65,536 decoded tokens, whatever their size. Each connection and each open request also kept its token alive.

**Fix.** The remembered tokens are bounded to 64 MiB. A connection keeps only the names and serials of its token. A request is charged for what its token takes beyond 8 KiB.

**Test.** `tokens_with_many_paths_are_remembered_only_up_to_a_size` in `crates/core/auth/src/token.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A node that sees many large tokens checks signatures more often.
