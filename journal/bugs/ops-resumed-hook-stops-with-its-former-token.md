# A resumed hook stopped with its former token

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** An administrator resumed a running hook to take it over, and revoked its former holder. The hook was paused.

**Cause.** A resume of a running hook was skipped as already in effect.

**Fix.** It is skipped only if the caller's token is the holder already.

**Cost.** One more log entry and audit event.

**Test.** `a_revocation_pauses_the_hooks_that_its_token_added_or_last_resumed`.
