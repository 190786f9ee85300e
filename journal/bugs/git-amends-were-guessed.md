# A push for review guessed which commit was an amend

**How it showed.** A second change with the same author, date and subject replaced the first one's draft if both edited the same place. A real amend that moved its edit was refused.

**Cause.** Git does not say that a commit was amended, and the gateway inferred it. Each rule that ended one of these faults caused the other.

**Fix.** [A change is named by its id](../124-git-names-a-change-by-its-id.md), or it is new.

**Test.** `a_commit_without_a_change_id_continues_a_draft_only_if_that_draft_is_named` in the end-to-end tests.
