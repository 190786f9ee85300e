# Revoking a serial after a restore voided nothing

**Tier** 1. **Found by** a reading of the code.

**How it showed.** After a restore without the audit stream, `token revoke --serial` exited with 0, and the approval of that sign-in still counted.

**Cause.** A restored vote knew its name, but not its token. Only the audit stream linked a serial to a name.

**Fix.** [The events of votes, results and saves hold their token's serial](../388-a-vote-knows-its-account.md), so a restore ties each to its sign-in or its job's token. Older events have no serial. The revocation voids those under its person's name, or under every name if the audit stream does not know the serial.

**Cost.** After the restore of such older events, revoking one job's token by its serial voids all their approvals and passed checks on open drafts.

**Test.** `a_revocation_by_serial_voids_exactly_its_sign_in_after_a_restore_without_the_audit_stream` and `the_serial_of_an_unknown_sign_in_voids_the_restored_approvals_of_an_earlier_release`.
