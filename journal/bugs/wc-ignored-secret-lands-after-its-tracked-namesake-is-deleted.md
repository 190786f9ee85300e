# An ignored secret landed after its tracked namesake was deleted

Tier 1, and new since 0.2.0. An independent test of the clients found it.

**How it showed.** The user tracked `test/.env`, deleted it, and changed the folder `prod`. A later pull removed the rule. The ignored `prod/.env` then counted without a warning, and landed. So did an ignored file that an undone `unshelve` had met.

**Cause.** The secret was [taken for the missing file](../404-a-new-file-that-goes-missing.md), so that `release` would keep it. That guess went into the list of files that counted until a pull hid them, and those count again when their rule goes.

**Fix.** Guesses have a list of their own, whether they go by name or by content. Its files cause the same warning and stop `release`, but stay hidden when a command removes their rule. An ignored file at the name of an unshelved file goes there too. So does a file whose `track --undo` is undone, unless it is tracked again.

**Cost.** A new file that has really moved to an ignored name needs `track` even after a pull has removed that rule. The working copy's head has a new optional field.

**Test.** `a_secret_that_was_taken_for_a_missing_file_stays_hidden_without_its_rule` and the test after it, in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
