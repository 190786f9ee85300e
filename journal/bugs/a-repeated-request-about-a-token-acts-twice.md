# A repeated request about a token acted twice

**Found by** a review of the requests that have no retry id.

**How it showed.** If the answer to `token create` was lost, the retry listed a second token that nobody held. A retry or a late copy of `token revoke NAME` also revoked a token that had been created since. Each made a second audit event.

**Cause.** Each copy of the request took a new serial.

**Fix.** The requests carry a retry id, and from feature level 6 only the first copy takes effect. The receipt names the audit event, from which a later copy takes the token's serial and expiry. The id covers the whole request and the caller's token.

**Cost.** `token create` waits for one more confirmation by a quorum.

**Test.** `a_repeated_request_creates_one_token_and_revokes_no_later_one`.
