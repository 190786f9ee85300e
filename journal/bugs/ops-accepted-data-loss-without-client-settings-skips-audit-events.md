# An accepted loss of data skipped audit events if `client.toml` was lost

**Tier** 4. **Found by** an independent test of the operator's tools.

**How it showed.** `accept-data-loss` signed new tokens for all nodes, and only the administrator's got an event.

**Cause.** Without `client.toml`, the folder was rewritten as if `init` had only replaced a lost admin token.

**Fix.** The command itself notes that all tokens of the new trunk need events.

**Test.** `a_loss_of_data_leaves_every_new_token_to_be_reported_although_the_folder_has_lost_its_settings`.
