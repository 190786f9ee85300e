# A small push took gigabytes of a gateway's memory

Tier 2. Cases: `git-small-push-takes-gigabytes`.

**How it showed.** A push of 601 KiB with 1,900 long messages that were not UTF-8 took the gateway to 4,193 MiB.

**Cause.** The gateway charged the unpacked pack, but not the messages, which triple when bad bytes are replaced and are then copied several times.

**Fix.** Each commit's message and bytes count toward the land's limit of 64 MiB as the commit is read, and their copies are charged to the caller.

**Test.** `a_push_ends_at_the_first_commit_whose_message_exceeds_the_limit_of_a_land` in `crates/cli/tests/e2e/git_gateway/pushing.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
