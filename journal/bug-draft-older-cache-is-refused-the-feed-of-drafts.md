# An older cache stopped serving the feed of drafts during an upgrade (open)

Tier 3. Cases: `draft-older-cache-is-refused-the-feed-of-drafts`.

**How it showed.** We upgraded the replicas of clusters of 978f3a5 and a0f6f1e before their regional cache and Git gateway. Once a revocation had voided a vote, a watch of drafts through either older node ended with `unsupported`, so a CI runner would get no requests. Any backup through the older cache failed too. An older `verify` gave the same refusal under the heading "there is damage". That breaks the promise that machines can be [upgraded in any order](../docs/guides/upgrades.md). Saves, submits, reads, Git clones and pushes for review went on, and so did the present `verify`.

**Cause.** [Upgraded nodes refuse the feed to older programs](bug-draft-older-program-backs-up-a-voided-approval.md), whose backups would revive the vote.

**Why it stays.** An older node passes on only the caller's token and the number of the first event. A backup that has nothing to add asks for the feed's end, and then for its own last event. A watch that resumes at that event asks for the same. So a replica must refuse both or neither. Sparing requests at the feed's end would keep a watch alive only until two events come close together. Serving both would bring back a revoked approval after a restore, and nobody would be told. That is worse than a refusal which names its remedy.

**What helps.** Upgrade the regional caches and the Git gateways before the replicas. A watch resumes without a gap once its node is upgraded.
