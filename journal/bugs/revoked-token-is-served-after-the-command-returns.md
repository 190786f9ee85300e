# A revoked token was served after `token revoke` had returned

**Found by** a review of the faults that the journal admits.

**How it showed.** Node caches, their peers and Git gateways served the token for up to 5 s more.

**Cause.** Those nodes confirm no revocation, and the command did not wait for them.

**Fix.** The command waits for those 5 s, unless it has `--no-wait`.

**Cost.** 5 s for each revocation.

**Test.** The tests of a revoked token in `containers::hostile` and `peers::misbehaving` allow no delay any more.
