# A rebase moved an approved edit to another function or rule whose name came beneath it

Tier 1. It has no case.

**How it showed.** An approved draft removed the decorator `@login` from a help page. The trunk added an admin page with the same decorators above it. A rebase kept the approval, and the draft landed with the admin page unprotected. In a list of rules that end in their path, `allow` went to another path in the same way.

**Cause.** The rebase compared only the lines above an edit. An attribute or a list entry is often named by a line beneath it.

**Fix.** The same comparison is made in both directions. The nearest unique line below the edit must stay the same, and so must the lines between, unless the edit replaces a unique line.

**Test.** `a_rebase_does_not_carry_an_edit_to_another_rule_whose_name_comes_beneath_it` in `crates/cli/tests/e2e/review/evidence.rs`, which failed with the binary from before the fix. A run by hand merged 50,000 random edits of similar blocks that end in their names. The result was wrong in 10,034 merges before the fix, and in none after it.

**Attempt to break it.** An independent review ran random edits against a stated invariant. An edit of a unique line, or of blank lines, [could still move](draft-rebase-follows-a-line-into-another-function.md), and that invariant has replaced these rules.

**Cost.** More rebases are conflicts, for example if the trunk adds a function right after one whose end the draft extends. Of 944 real edits from this repository's history that merged before, 937 still do.
