# `init` gave a node's first token a second audit event

**Tier** 4. **Found by** an independent test.

**How it showed.** After the loss of `client.toml`, `init` and the next command repeated the events of the nodes' first tokens.

**Cause.** The folder reported all its tokens again. The log knows a repeated request only from the same caller, and the new admin token has another name.

**Fix.** The folder notes that only the new admin token lacks its event.

**Cost.** None.

**Test.** `a_new_admin_token_from_init_gives_no_other_token_a_second_event`.
