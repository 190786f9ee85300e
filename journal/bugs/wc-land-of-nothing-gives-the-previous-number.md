# `land -m` with nothing to land reported the previous land

Tier 2.

**How it showed.** Just after a land, `land -m --json` with only an ignored new file exited 0 with the previous number.

**Cause.** A caller that was killed must get its number when it repeats the command, and every `land` that found nothing was taken for such a repeat.

**Fix.** Only the same message counts as a repeat, and its JSON has `already_landed`. Any other message fails with "nothing has changed". A new attempt with the very same message cannot be told from a repeat.

**Test.** `crates/client/working-copy/tests/working_copy/repeated_lands.rs`.
