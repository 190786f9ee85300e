# Fetches that nobody read took gigabytes of a gateway's memory

Tier 2. Cases: `git-unread-fetches-take-gigabytes`.

**How it showed.** 150 unread fetches of a folder of 100,000 files took the gateway to 1,868 MiB.

**Cause.** Each fetch compressed a whole tree before it waited for the memory to send it.

**Fix.** A tree is sent from the pieces in which it is stored, about 512 KiB at a time. No fetch holds a whole large tree while it waits.

**Test.** `a_large_tree_is_sent_in_small_parts` in `crates/cli/tests/e2e/git_gateway/node.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A large tree is read from the database for each fetch, even if it is in the cache.
