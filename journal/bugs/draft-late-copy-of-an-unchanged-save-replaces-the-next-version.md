# A late copy of a save that had changed nothing replaced the next version

Tier 2. It has no case.

**How it showed.** A save of unchanged files was answered with the existing version. The author saved other files. A second copy of the first request, with the same `retry_id`, then brought the old files back as a new version. A copy of a rebase that had found nothing to do cancelled a later submit.

**Cause.** Such a request left no receipt. A renewal left one under an id of its own.

**Fix.** From feature level 4, such a request always proposes a renewal under its own retry id. If the version needs none, the log keeps only the receipt.

**Test.** `a_late_copy_of_a_save_or_a_rebase_that_changed_nothing_changes_nothing_later` in `crates/cli/tests/e2e/review/waiting.rs`. It failed without the fix.

**Attempt to break it.** An independent review ran four clients that sent unchanged saves and rebases of a stack, each twice, to three replicas while weeks passed. No new version appeared, and `verify` found the replicas equal. It also ran such rebases until the upload quota refused them. It read that the receipt depends only on the replicated state. A backup holds no receipts, but a restored cluster refuses the old tokens.

**Cost.** Each unchanged draft of a save takes a log entry and a row, and counts 4 KiB against the upload quota.
