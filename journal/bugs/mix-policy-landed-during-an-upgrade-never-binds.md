# During an upgrade, an old node landed a POLICY file that never took effect

Tier 1. Cases: `mix-policy-landed-during-an-upgrade-never-binds`.

**How it showed.** While only the leader was old, an administrator landed a `POLICY` file and was told that it had landed. After the upgrade, any token could still land in that folder without review.

**Cause.** Only a new replica refuses such a land below feature level 2. The request did not ask for a new node, so an old replica took it and recorded no policy.

**Fix.** A land that writes or deletes a `POLICY` file asks for protocol version 5, which an old node refuses. A new regional cache does the same when it forwards a land. An old client that reaches only old nodes can still land such a file, as it could before the upgrade began.

**Test.** `an_old_node_is_not_given_a_policy_that_it_would_land_as_an_ordinary_file` in `crates/cli/tests/e2e/upgrades/rolling.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the rule. It found no way past a new client or cache. Nothing showed a file that an old client had landed on old nodes, so [`verify` now names it](nothing-names-a-policy-without-effect.md).

**Cost.** A new client cannot land any file named `POLICY` on a cluster that is older than protocol version 5.
