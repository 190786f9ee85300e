# `token list` lacked the tokens from before feature level 2 (open)

Tier 3. Cases: `use-token-list-lacks-older-tokens`.

**How it showed.** A token that the oldest supported version had created was still valid after the upgrade, and was not listed.

**Cause.** Before feature level 2, creating a token only raised a counter (`Command::TakeSerial`). That entry names the creator, and nothing about the new token. The token was signed and handed out, and never stored.

**Fix.** No complete fix is possible. Two clusters that created tokens with different names have the same state and the same log, so no later program can tell which names to list. A node could add such a token to the list when it is next shown. The case would then hold, but the list would still lack the unused tokens, which are those that an administrator looks for. `token revoke NAME` works for unlisted tokens, and they leave the gap as they expire, by default after a year.

**Test.** Only the case.

**Attempt to break it.** There is no fix to break.

**Cost.** None.
