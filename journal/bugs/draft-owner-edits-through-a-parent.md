# An owner could edit a colleague's draft through its parent, and then approve it

Tier 2. Cases: none.

**How it showed.** This was found by reading, and confirmed by the test. An owner saved a parent that briefly held one hunk of the draft, rebased twice, and approved the result.

**Cause.** A rebase made nobody an author, although merging with an amended parent changes the draft's files.

**Fix.** Such a rebase records the authors of the amended parents in the new version, and they become authors of the draft.

**Test.** `an_owner_who_edits_a_draft_through_its_parent_cannot_approve_it` in `crates/cli/tests/e2e/review/evidence.rs`. It failed without the fix.

**Attempt to break it.** An independent review edited a draft in this way, and then named it by its id. It found that [the commands trusted the result](draft-id-stands-for-files-edited-through-a-parent.md).

**Cost.** A version has a new optional field, so such a rebase is refused as retryable until feature level 3. An owner who amends a shared file beneath a draft can no longer approve that draft.
