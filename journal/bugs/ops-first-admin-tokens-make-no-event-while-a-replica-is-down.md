# The first admin tokens made no event while a replica was down

**Tier** 3. **Found by** an independent test of votes, names and restores.

**How it showed.** A replica died just after a cluster's first start, and the operator ran `cluster status`. Neither the first admin token nor its replacement ever got an event.

**Cause.** A cluster has no audit stream until all its replicas have answered, and it created tokens all the same. The replacement then overwrote the only copy of the first token.

**Fix.** Such a cluster refuses to create tokens. The cluster folder tries the replacement again at later commands, and keeps a replaced token until it has its event.

**Cost.** Until all replicas of a new cluster have been up together, `token create` fails, and `cluster status` takes 5 s longer and prints a warning.

**Test.** `both_admin_tokens_get_their_events_although_a_replica_dies_at_once`.
