# A message of exactly 1 MiB was refused

Tier 3. Cases: `log-largest-message-is-refused`.

**How it showed.** A land with a message of the documented largest size got 413, "a message may have at most 1 MiB".

**Cause.** The limit was applied to the message, the author and the header's extensions together.

**Fix.** The message alone may have 1 MiB. The whole header may have 64 KiB more, so it stays bounded for every reader of the log. Only the replica that receives a land checks this, so the log's rules have not changed.

**Test.** `the_author_does_not_count_against_the_size_of_a_message` in `crates/server/state/tests/rule/fine_points.rs`, which failed before the fix.

**Attempt to break it.** We ran lands over HTTP with messages of 1 MiB and of one byte more, made of letters and of characters that JSON escapes. The former landed, and the latter got 413. `log`, `backup`, `git clone` and `git fsck` then worked. So did `log` and `backup` of commit 978f3a5.

**Cost.** During an upgrade, an older replica still refuses such a message.
