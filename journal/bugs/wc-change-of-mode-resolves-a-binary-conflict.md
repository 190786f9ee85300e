# A change of mode resolved a binary conflict

Tier 2. An independent test of working copies found it.

**How it showed.** After `chmod +x` on a reported conflict, our version landed over theirs.

**Cause.** Any change of the file counted as a resolution.

**Fix.** A new mode resolves a conflict only if both sides have the same content.

**Cost.** None.

**Test.** `a_change_of_mode_does_not_resolve_a_conflict_of_contents` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
