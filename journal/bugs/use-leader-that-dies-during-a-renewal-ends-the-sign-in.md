# A lost answer to a renewal ends a sign-in (open)

**Tier** 2. **Found by** a review of [renewals](../375-renewals-take-turns-at-the-leader.md).

**How it shows.** The provider replaces a refresh token, and its answer never reaches the log. The person must run `login`, and their waiting submit is cancelled. In `use-leader-that-dies-during-a-renewal-ends-the-sign-in` the leader is killed. In `use-lost-answer-to-a-renewal-ends-the-sign-in` the connection breaks.

**Cause.** The old token is used up, and the only copy of the new one is lost. The provider then answers `invalid_grant`, as it does for a removed account.

**Why no fix is possible.** Take a second run, in which the account is removed during the same failure. The cluster gets the same answers in both runs. So whatever goes on in the first run also gives a token to a removed person, or lands their submit.

| Option | Why it fails |
|---|---|
| Log each renewal before it begins, and forgive the refusal that follows an unfinished one | It forgives the second run too, and yields no refresh token for the next renewal |
| Let another replica send the request | That replica, or its connection, can fail at the same moment |
| Ask by token introspection | It is optional for providers, and a person's own renewals must still replace the token before it expires |

None was built. A provider that accepts a used token for a grace period does not have this fault, because the cluster repeats the request.
