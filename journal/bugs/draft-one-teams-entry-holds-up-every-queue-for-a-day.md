# One team's entry held up every queue for a day

**Who found it.** An independent test of drafts and the queue.

**How it showed.** A policy with `inputs = ["."]` and a deadline of a day kept tested drafts of all other folders waiting.

**Why.** An entry waited for each entry whose guard it writes, for as long as that entry's policy chose.

**The fix.** A passed entry waits for those only for its own longest deadline. The entry that it passes gets a new candidate, so nothing untested lands. The cost is that a slow check of a busy folder may never finish in time.

**The test.** `another_folders_slow_entry_holds_up_a_passed_entry_only_for_its_own_deadline`.
