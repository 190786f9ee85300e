# An approval of a harmless move let any code land

Tier 1. Cases: `draft-approval-of-a-harmless-move-lands-any-code`.

**How it showed.** An owner approved a draft that swapped two functions. After three rebases by the server, a line that the owner had never seen landed on that approval.

**Cause.** The rebase compared the edits of the old and the new parents as sets. Reordering the parents changed the file beneath the draft, while the sets stayed equal. A save could also put any parents beneath an approved draft, if their edits cancelled out.

**Fix.** A save or a rebase keeps the approval of a path only if the same edits of that path lie beneath it, in the same order. Parents that have landed in the new base count as lying beneath. The models of the fault suite and of the simulation have the same rule now.

**Test.** `an_approval_lapses_when_the_edits_beneath_it_change_their_order` and `an_approval_lapses_when_a_save_puts_other_edits_of_its_file_beneath_it` in `crates/cli/tests/e2e/review/evidence.rs`. They failed without the fix.

**Attempt to break it.** An independent review read the rule against landed parents, old bases and several rebases in a row, and found no way around it. It found [another way to land unseen lines](draft-planted-receipt-hides-code-from-the-review.md). It read the changes to both models, and found them stricter than before.

**Cost.** An author who squashes or reorders lower drafts needs a new approval of the files that those drafts share with the upper ones. A save reads the file lists of the parents that have changed.
