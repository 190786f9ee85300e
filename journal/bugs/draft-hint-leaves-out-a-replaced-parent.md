# The hint of a refused submit advised to read a diff that left out the stranger's files

Tier 2. It has no case.

**How it showed.** A stranger had replaced a lower draft and rebased the stack. `submit ID` refused and named that save, but its hint was to read the top version's diff and to submit that version. That diff does not show the lower draft. For an abandoned lower draft, the hint advised `--wait`, which the server refuses.

**Cause.** Both hints were written for a draft with nothing beneath it.

**Fix.** The first hint also asks the user to read each draft beneath, and names the replaced one. The second is left out if a lower draft must be reopened.

**Test.** `the_hints_of_a_refused_submit_take_the_drafts_beneath_into_account` in `crates/cli/tests/e2e/review/names.rs`. Without the fix it failed at the first hint. Its steps gave the second wrong hint by hand.

**Attempt to break it.** An independent review ran a stack of three whose lowest draft a stranger had replaced, before and after a rebase, and the hint held. [Three other hints had the same gap](draft-advice-to-read-a-version-leaves-out-its-stack.md).

**Cost.** None.
