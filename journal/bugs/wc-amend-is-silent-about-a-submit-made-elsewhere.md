# A submit from elsewhere landed what had been amended out

Tier 2. Cases: `wc-amend-is-silent-about-a-submit-made-elsewhere`. Found by an independent test of the clients.

**How it showed.** An author submitted her draft outside the working copy, and amended a secret out. The approval then landed the secret.

**Cause.** A working copy cancelled only the submits that it had recorded itself.

**Fix.** When a saved commit changes or leaves, the command reads its draft, and cancels a waiting submit if the user is an author or the submitter ([entry 335](../335-withdrawing-at-once.md)).

**Cost.** One read for each such commit. Offline the command waits about 2.5 s.

**Test.** `only_an_authors_amendment_cancels_a_submit_that_was_made_elsewhere` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`. It failed before the fix.
