# `token list` lacked a valid token after an accepted loss of data

Tier 3. Cases: `use-token-list-lacks-a-token-from-before-a-loss`.

**How it showed.** We created a token while one replica was down, and then accepted a loss of data with that replica as the only survivor. Every node still accepted the token, but `token list` lacked it. `token revoke NAME` ended it on every replica and cache.

**Cause.** A node checks a token by its signature. The token's record for the list is only in the log, and is lost with the log's end.

**Fix.** We have tried none. The lost record cannot be recovered. A fix must either copy each new record to the blob store, as is done for revocations, or refuse the tokens whose serials were lost. The first would make `token create` depend on the blob store. The second could lock out the administrator who has just recovered the cluster. The note of `token list` and the guide to backups now name these tokens.

**Test.** Only the case.

**Attempt to break it.** There is no fix to break.

**Cost.** None.

**Ended in 0.2.0,** together with [the other bugs of eras](a-loss-reused-numbers-under-one-trunk-id.md).
