# `token list` lacked the tokens from before feature level 2 (open)

Tier 3. Cases: `use-token-list-lacks-older-tokens`.

**How it showed.** A token that the oldest supported version had created was still valid after the upgrade, and was not listed.

**Cause.** Before feature level 2, creating a token only raised a counter (`Command::TakeSerial`). That entry names the creator, and nothing about the new token. The token was signed and handed out, and never stored.

**Fix.** No complete fix is possible. Two clusters that created tokens with different names have the same state and the same log, so no later program can tell which names to list. A node could add such a token to the list when it is next shown. The case would then hold, but the list would still lack the unused tokens, which are those that an administrator looks for. `token revoke NAME` works for unlisted tokens, and they leave the gap as they expire, by default after a year. So the list now says which tokens it leaves out, and how to revoke them. It says so on every cluster, because the state cannot tell whether such a token exists. The state does not record when the cluster reached level 2. A serial without a record proves nothing either, because a revocation takes a serial too, and the record of an expired token is deleted.

**Test.** The case shows the missing token. `the_list_of_tokens_says_which_tokens_it_leaves_out` in `crates/cli/tests/e2e/access.rs` checks the note, and failed with the binary from before it.

**Attempt to break it.** The note is no fix, because the promise is that the list is complete. So the bug stays open, with its case. We ran the note's advice for the token that `up` writes: after `token revoke admin`, every node refused it. The note left out [a token whose record was lost](use-token-list-lacks-a-token-from-before-a-loss.md), and now names it. The note does not say that an admin token with paths sees only the tokens that it has created, but the command's help does. The test of the list had stopped checking standard error, and now demands exactly the note there.

**Cost.** `token list` writes one line to standard error, and its JSON has the new field `note`.
