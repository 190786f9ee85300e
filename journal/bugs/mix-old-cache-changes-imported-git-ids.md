# An import through an old regional cache changed the ids of the Git commits

Tier 2. Cases: `mix-old-cache-changes-imported-git-ids`.

**How it showed.** The import reported success, and the Git gateway then served other ids than the repository's.

**Cause.** An old node drops the field that holds the original commit, and the request did not ask for a new node.

**Fix.** A land with an imported commit asks for protocol version 5. Pushes do not, so Git users can push during an upgrade.

**Test.** `an_old_node_is_not_given_an_import_whose_commits_it_would_drop` in `crates/cli/tests/e2e/upgrades/rolling.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the rule, and found nothing.

**Cost.** A new client cannot import into a cluster that is older than protocol version 5.
