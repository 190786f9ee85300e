# The journal

Read the journal to learn why Trunkline is built as it is, and what has already been tried. [The architecture](../ARCHITECTURE.md) tells how it works.

1. [The causes of bugs](#causes-of-bugs-and-the-rules-that-answer-them) are the place to start. Read the row of your area before you fix a bug there.
2. [The decisions that hold today](#decisions-that-hold-today) are sorted by topic.
3. [The replaced decisions](#decisions-that-were-replaced) show what not to build again.

Most pages open with what holds today, and name any later page that has changed a part. The rest is the record as it was written, with the names, paths and figures of its time.
[CONTRIBUTING.md](../CONTRIBUTING.md#record-a-decision-or-a-bug) says how to add a page.

## Causes of bugs, and the rules that answer them

These causes came back again and again in [the archived bugs](bugs/README.md). A first fix usually made a guess more exact, and each guess had a next exception.
Each page gives the mistake, the attempts that failed, and the rule.

| The mistake | The rule | Page |
|---|---|---|
| Programs of any two releases had to work together, in any order | An upgrade has one order, and starts from the previous release | [500](500-one-order-of-upgrade.md) |
| A working copy guessed whether a file had moved across an ignore rule | A file counts if it is tracked, or if no rule matches it now. No command takes over an ignored file | [505](505-ignored-files-without-guesses.md) |
| A working copy repaired rare states by clocks and by guesses | It refuses offline, and on a lost base it merges nothing | [506](506-refusing-in-rare-states.md) |
| A merge took two files of one name for one file | An edit follows a recorded rename, and every doubt is a conflict. The search for doubts remains a heuristic | [551](551-a-name-is-not-a-file.md) |
| The server guessed which folders had been renamed | The server judges paths, and nothing else | [526](526-the-server-judges-only-paths.md) |
| A Git push was matched to a draft by its author, date, subject and lines | Only a change id names a change | [510](510-only-a-change-id-names-a-change.md) |
| Reviews compared names, and guessed whose work a version held | A vote records its account, and a draft belongs to its first author | [555](555-a-name-is-not-a-person.md), [527](527-a-draft-has-one-owner.md) |
| One result met the checks of two projects | A result counts for one policy's check | [525](525-a-result-counts-for-one-check.md) |
| A wrong path matched nothing, which looked like success | A path is looked up when it is given, and refused then | [556](556-a-path-that-matches-nothing.md) |
| A restore guessed which approvals and names still held | A backup is whole and belongs to one trunk. Approvals of open drafts lapse | [515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) |
| A revocation or a purge was reported while a holder had not heard of it | "Done" means that every holder has confirmed | [516](516-done-means-that-every-holder-has-confirmed.md) |
| Servers guessed which blob store was theirs | Only an operator's command gives a store to a cluster | [521](521-only-an-operator-gives-a-store.md) |
| A late deletion took a content that was needed again | A deleted key is never needed again | [552](552-a-deletion-cannot-be-called-back.md) |
| A failed listing or a lost record counted as "there is none" | An absence counts only with positive evidence | [553](553-no-answer-is-not-an-absence.md) |
| An operator's command began before it knew that it could finish | All checks come before the first step | [290](290-checks-before-the-first-step.md) |
| A leader that answered pings kept the lead, although it could not work | Leaders and heirs take one test of the real work | [554](554-a-leader-that-answers-may-not-work.md) |
| A small request caused unbounded work | Work is bounded or charged before it starts. New code must still be tried | [557](557-a-small-request-can-be-large-work.md) |
| Jobs got overlays unasked, and `--reuse` searched for leftover processes | `auto` writes plain files, and `--reuse` replaces the folder | [536](536-overlays-on-request.md), [537](537-reuse-replaces-the-folder.md) |

## Decisions that hold today

### Landing

- 23: [Long lands in the log, and commands that are delivered twice](023-long-lands-in-the-log.md)
- 24: [Storing a replica's state](024-replica-state-on-disk.md)
- 26: [What limits the rate of lands](026-land-throughput.md)
- 46: [Keeping small lands fast beside a file of 1 GiB](046-small-lands-beside-a-large-file.md)
- 51: [Where a land's time goes between machines](051-land-latency-between-machines.md)
- 55: [Checking what a writer sends](055-checking-what-a-writer-sends.md)
- 68: [Sending a large land's contents through the log, as a pipeline](068-uploads-through-the-log.md)
- 75: [Uploads beside the log, against uploads through it](075-uploads-beside-the-log.md)
- 76: [New TCP connections between regions are slow](076-cold-connections.md)
- 77: [The three queues in which small lands wait behind a large one](077-small-lands-beside-an-upload.md)
- 78: [Landing 30,000 files from a working copy](078-large-lands-from-a-working-copy.md)
- 211: [A large land's rows are loaded before its verdict](211-a-verdict-with-its-rows-at-hand.md)
- 116: [What an omitted field of a JSON request means](116-omitted-fields.md)
- 306: [Rules for stored names](306-rules-for-stored-names.md)
- 528: [The authors of a land](528-the-authors-of-a-land.md)

### The log and failures

- 6: [When to hold a leader election](006-leader-elections.md)
- 7: [The Raft log's storage, snapshots and transport](007-log-storage-and-snapshots.md)
- 8: [Guarding against a replica that restarts with an old or empty disk](008-rollback-guard.md)
- 182: [Restarting beside dead replicas](182-restarting-beside-dead-replicas.md)
- 316: [Rejoining after a crash beside dead replicas](316-standing-tickets.md)
- 246: [Copying entries from a replica that waits behind the guard](246-lending-entries.md)
- 356: [Which waits for the blob store can end](356-fewer-waits-for-the-blob-store.md)
- 385: [What a lost pointer may hide](385-what-a-lost-pointer-may-hide.md)
- 291: [A new machine for a lost disk](291-a-new-machine-for-a-lost-disk.md)
- 501: [Only a later generation takes a running replica's vote](501-only-a-later-generation-takes-a-vote.md)
- 119: [A loss of data founds a new trunk](119-a-loss-founds-a-new-trunk.md)
- 315: [When a leader gives up the lead](315-a-leader-that-cannot-work.md)
- 355: [One test for a leader and its heir](355-one-test-for-leaders-and-heirs.md)
- 4: [Telling a silent node from a slow one](004-detecting-a-silent-node.md)
- 153: [A slow machine is treated like a dead one](153-slow-machines.md)
- 155: [Fallback regions, preferred leaders, and the plan for a second blob store](155-regions.md)
- 39: [Closing six gaps that a review found](039-gaps-found-in-review.md)
- 310: [Noticing that a database has lost older commits](310-noticing-lost-commits.md)

### Drafts, policies and the queue

- 90: [Judging a land by the policy, atomically with the land](090-judging-lands-by-policy.md)
- 91: [What an approval binds, and who counts as an author](091-what-an-approval-binds.md)
- 92: [Draft records in the log, their feed, and submits that wait](092-draft-records-and-waiting-submits.md)
- 95: [Reading drafts, and drafts in a working copy](095-reading-drafts.md)
- 106: [Landing only what the user has seen](106-landing-only-what-was-seen.md)
- 115: [An approval binds exact contents](115-approvals-bind-exact-contents.md)
- 117: [The log remembers a refusal by a policy](117-lasting-refusals-by-a-policy.md)
- 180: [The contents of drafts go through the log](180-drafts-go-through-the-log.md)
- 228: [Requested reviews, running checks and owners by pattern](228-reviewers-running-checks-and-patterns.md)
- 285: [Paths that guard](285-paths-that-guard.md)
- 286: [Approvals from another person](286-approvals-from-another-person.md)
- 388: [A vote knows its account](388-a-vote-knows-its-account.md)
- 406: [A vote without an account may have several](406-a-vote-without-an-account-may-have-several.md)
- 376: [A version keeps the meaning with which it was saved](376-a-version-keeps-its-meaning.md)
- 192: [The merge queue](192-the-merge-queue.md)
- 193: [Driving a long queue](193-driving-a-long-queue.md)
- 540: [A bare name hides its policy](540-a-bare-name-hides-its-policy.md)
- 101: [Reviewing drafts in the web view](101-reviewing-in-the-web-view.md)

### Branches, tags and hooks

- 196: [Release branches and tags](196-branches-and-tags.md)
- 227: [Hooks read the feeds, and keep only a place](227-hooks.md)

### Reading and history

- 1: [Flat manifests instead of trees for a checkout](001-flat-manifests.md)
- 2: [Sharding a large folder into tree nodes](002-sharding-large-folders.md)
- 5: [The encodings of manifests and objects between tiers](005-encodings-between-tiers.md)
- 19: [Computing blame on demand](019-blame-on-demand.md)
- 529: [Blame names what it cannot read](529-blame-names-what-it-cannot-read.md)
- 513: [A range is exact or refused](513-a-range-is-exact-or-refused.md)
- 514: [A path that names nothing is an error](514-a-path-that-names-nothing.md)
- 22: [Keeping the web view from harming a node](022-web-view.md)
- 25: [How often trees are derived](025-checkpoint-spacing.md)
- 41: [Deriving the newest tree first](041-deriving-the-head-first.md)
- 149: [Manifests are encoded from the trees, and share their pieces](149-manifests-from-cached-pieces.md)
- 207: [A machine lists a long selection itself](207-machines-list-long-selections.md)
- 158: [Long histories: every tree stays readable, and recovery starts from a checkpoint](158-long-histories.md)
- 159: [Three costs that grew with history](159-small-costs-of-a-long-history.md)
- 185: [Recovery of a long history: copied trees, a record for `verify`, and a faster restore](185-recovery-of-a-long-history.md)
- 230: [Searching any revision](230-search.md)
- 231: [Trigrams alone are not enough](231-trigrams-and-word-filters.md)

### Regional caches

- 18: [One owner for each object in a region](018-regional-cache-ownership.md)
- 48: [What a job costs the regional caches, and hot objects](048-what-a-job-costs-the-regional-caches.md)
- 69: [How a land of any size reaches the regions](069-prefetching-lands-of-every-size.md)
- 70: [A crowded region: serving a congested link in order, and sending fewer bytes](070-serving-a-congested-link-in-order.md)
- 84: [Fewer bytes for a crowded region](084-fewer-bytes-for-a-crowded-region.md)
- 85: [A silent cache on a congested link](085-a-silent-cache-on-a-congested-link.md)
- 150: [A regional cache's disk is a series of append-only segments](150-a-regional-caches-disk.md)
- 151: [A regional cache's default sizes, and sparing a cold cache](151-sizes-and-cold-caches.md)
- 178: [Manifests under overload](178-manifests-under-overload.md)
- 209: [Lands through a cache whose CPU and link are full](209-lands-through-a-full-cache.md)
- 243: [What serving an object costs](243-what-serving-an-object-costs.md)
- 244: [A busy cache on a real link](244-a-busy-cache-on-a-real-link.md)
- 125: [One follower of the feed](125-one-follower-of-the-feed.md)

### Checkouts and the node cache

- 14: [The binary's start-up time, and the choice of allocator](014-start-up-time-and-allocator.md)
- 27: [Starting the node cache's daemon without a wait](027-starting-the-node-cache.md)
- 28: [Storing the node cache's contents in segments](028-node-cache-segments.md)
- 29: [Plain files or an overlay for a checkout](029-checkout-methods.md)
- 38: [Overlapping jobs set the p99, and sharing images between them](038-overlapping-jobs-and-shared-images.md)
- 47: [Six tries at lowering a job's CPU cost](047-six-tries-at-a-jobs-cost.md)
- 65: [One node cache for all users and containers of a machine](065-shared-node-cache.md)
- 67: [One copy of each file's pages, and one image for each job](067-one-copy-of-each-file.md)
- 79: [Pages that the host took back, and what else a large job costs](079-pages-that-the-host-took-back.md)
- 80: [The preloader's pauses, and six other tries at the standard burst](080-the-preloaders-pauses.md)
- 81: [Fair fetches, the charge for an overlay, and a method that other jobs cannot change](081-fair-fetches-and-a-fixed-method.md)
- 82: [What a plain checkout costs, and the size of a checkout's code](082-what-a-plain-checkout-costs.md)
- 138: [Trees in memory that later jobs inherit](138-trees-that-jobs-inherit.md)
- 139: [Keeping a busy host off the kernel's table of inodes](139-the-kernels-table-of-inodes.md)
- 170: [Where a busy host's time goes](170-where-a-busy-hosts-time-goes.md)
- 171: [Overlays on kernels before Linux 6.16](171-overlays-on-older-kernels.md)
- 203: [Arranging a tree from spare parts](203-spare-parts.md)
- 241: [The order in which checkouts get memory](241-the-order-of-turns.md)
- 144: [A node cache that holds most of the head](144-a-node-cache-that-holds-the-head.md)
- 145: [Prewarming new machines](145-prewarming.md)
- 208: [A new machine's CPU, and faster prewarming](208-a-new-machines-cpu.md)
- 177: [Node caches that fetch from each other](177-peers.md)
- 296: [`--reuse` keeps nothing but the folder](296-reuse-keeps-nothing.md)

### Working copies

- 21: [One workflow for every kind of working copy](021-one-workflow-for-all-working-copies.md)
- 164: [A working copy of snapshots and operations](164-a-working-copy-of-snapshots.md)
- 190: [The cost of a snapshot](190-the-cost-of-a-snapshot.md)
- 33: [Keeping local work through pulls, backouts and amends](033-keeping-local-work.md)
- 34: [A working copy's lock, and what a power cut does to it](034-working-copies-and-power-cuts.md)
- 37: [Following renames when a pull merges](037-following-renames-in-a-merge.md)
- 45: [Working copies after an accepted loss of data](045-working-copies-after-data-loss.md)
- 49: [Making `pull` cost only what changed](049-moving-a-checkout.md)
- 54: [One lock for everything that touches a working copy](054-one-lock-for-a-working-copy.md)
- 57: [Rebasing a stack commit by commit](057-rebasing-a-stack.md)
- 63: [The format of a working copy's state, and working copies after a restore](063-working-copy-format.md)
- 88: [A Git user's habits: moving a working copy backwards, and history that starts from it](088-moving-a-working-copy-backwards.md)
- 108: [Working copies convert nothing, and refuse what Git would convert](108-attributes.md)
- 280: [Checking that a replay loses nothing](280-checking-a-replay.md)
- 281: [The identity of a file](281-the-identity-of-a-file.md)
- 330: [A change that may have mixed files up](330-a-change-that-mixes-files-up.md)
- 394: [One pass compares a file with all others of its change](394-one-pass-over-a-change.md)
- 300: [Taking a commit back ends the requests that would land it](300-withdrawn-work.md)
- 335: [A land is withdrawn at once, by whoever knows its id](335-withdrawing-at-once.md)
- 396: [A command syncs the whole disk only if little else is unwritten](396-syncing-beside-other-writers.md)
- 410: [Replacing a file without freeing it](410-replacing-a-file-without-freeing-it.md)
- 535: [A `.git` that keeps Git out](535-git-guard.md)

### Mounts

- 20: [The FUSE mount: where local work lives, and how reads avoid the daemon](020-fuse-mount.md)
- 40: [Build folders in a mount](040-build-folders-in-a-mount.md)
- 62: [Telling file watchers about a pull in a mount](062-inotify-events-in-a-mount.md)
- 111: [A mount keeps local work in a private folder](111-private-folder-of-a-mount.md)
- 112: [Times and inode numbers in a mount](112-times-and-numbers-in-a-mount.md)
- 113: [Finding the writes to memory maps in a mount](113-mapped-writes-in-a-mount.md)
- 114: [A large commit in a mount syncs once](114-large-commits-in-a-mount.md)
- 530: [A mount holds the mapped pages that it cannot save](530-held-pages-in-a-mount.md)
- 531: [A mount's times change when a plain checkout's do](531-times-in-a-mount.md)
- 549: [A pull stamps its files twice](549-a-pull-stamps-its-files-twice.md)
- 532: [A mount records each inode number that it shows](532-inode-numbers-in-a-mount.md)
- 533: [A mount's fetch fails only without progress](533-fetches-fail-only-without-progress.md)
- 534: [Watchers hear of the files in a folder that a pull deletes](534-events-in-a-deleted-folder.md)
- 544: [Mapped pages that only the kernel has](544-mapped-pages-that-only-the-kernel-has.md)
- 543: [Bytes tell a slow connection from a dead one](543-slow-or-dead-connections.md)

### Git

- 11: [Importing history from Git](011-importing-from-git.md)
- 56: [Renames, copies and invalid files in a Git import](056-renames-and-copies-in-an-import.md)
- 89: [Importing into a folder, and the list of tokens](089-importing-into-a-folder-and-listing-tokens.md)
- 398: [Recording what an imported merge brings in](398-what-an-imported-merge-brings-in.md)
- 97: [Deriving Git repositories on demand, in a node of their own](097-deriving-git-repositories-on-demand.md)
- 98: [Git commit ids as a function of the log](098-git-commit-ids.md)
- 99: [A Git push as a land](099-a-git-push-as-a-land.md)
- 100: [Choosing the objects of a Git fetch](100-the-objects-of-a-git-fetch.md)
- 103: [Lands that a folder's repository cannot show](103-lands-that-a-folders-repository-cannot-show.md)
- 123: [A Git gateway that is behind serves its newest commit](123-a-gateway-that-is-behind.md)
- 124: [Git names a change by its id](124-git-names-a-change-by-its-id.md)
- 216: [The Git index: a new gateway starts at a recent commit](216-the-git-index.md)
- 305: [Finding a draft by a Git id](305-git-ids-of-drafts.md)
- 307: [Ending a history where Git did not ask for it](307-unasked-boundaries.md)
- 351: [Telling a clone from a fetch without memory](351-telling-a-clone-from-a-fetch.md)
- 397: [A mark in a draft's commit](397-a-mark-in-a-drafts-commit.md)
- 511: [Blobs that Git never gets](511-blobs-that-git-never-gets.md)
- 512: [The token's name is in the path of a Git URL](512-the-tokens-name-is-in-the-path.md)

### The blob store

- 10: [Interrupted puts that destroy stored objects in Garage](010-interrupted-puts-in-garage.md)
- 17: [Reading and writing the blob store, and a regional cache's disk](017-blob-store-access.md)
- 42: [Write-behind to a folder, in batches](042-write-behind-to-a-folder.md)
- 50: [What limits write-behind to Garage](050-write-behind-to-garage.md)
- 94: [Staging the contents of drafts, and collecting garbage](094-staging-and-garbage.md)
- 127: [Retain stored contents, and seal the store's folder](127-retain-and-read-back.md)
- 181: [A second blob store](181-a-second-blob-store.md)
- 271: [The owner of a blob store](271-the-owner-of-a-blob-store.md)
- 272: [Telling a volume from the folder beneath it](272-following-a-volume.md)
- 370: [A collection marks its week](370-a-collection-marks-its-week.md)
- 391: [A week that another trunk has collected is reopened](391-reopened-weeks.md)
- 413: [A bucket's seal is read back before it is required](413-a-buckets-seal-is-read-back.md)
- 480: [An older copy of the only bucket counts as a store that is down](480-an-older-bucket-counts-as-down.md)
- 340: [Telling one failing key from an outage](340-one-failing-key.md)
- 522: [A replica does not follow volumes, and a restore may still share a store](522-no-copying-between-volumes.md)
- 547: [A covered folder completes its copy](547-a-covered-folder-completes-its-copy.md)

### Secrets

- 224: [Refusing contents by pattern](224-refusing-contents.md)
- 225: [A purge that takes nothing else with it](225-tombstones.md)
- 226: [Erasing a content from every tier](226-erasing-every-tier.md)
- 270: [A deleted key is never needed again](270-keys-that-are-never-needed-again.md)
- 273: [A purge can be repeated](273-repeating-a-purge.md)
- 342: [Taking a waiver back](342-taking-a-waiver-back.md)
- 323: [The purges of a trunk that did not write the backup](323-purges-of-an-unknown-trunk.md)
- 520: [A purge believes only a listing that it understands](520-hidden-copies-in-a-bucket.md)
- 548: [An upload that cannot be listed holds a purge up](548-an-unlisted-upload-holds-a-purge-up.md)
- 546: [A restore records the backup that it reads](546-a-restore-records-its-backup.md)

### Backups and administration

- 12: [What a backup holds](012-backup-format.md)
- 96: [Drafts in a backup](096-drafts-in-a-backup.md)
- 275: [A backup is one position of the log](275-a-backup-is-one-position-of-the-log.md)
- 341: [A restored cluster checks the contents of its drafts](341-a-restored-cluster-checks-its-drafts.md)
- 13: [Bootstrapping a cluster, and how `up` finds its processes](013-bootstrapping-a-cluster.md)
- 156: [Certificates of two years, which nodes reread](156-certificates.md)

### Tokens and sign-in

- 220: [Sign-in, and revoking one token](220-sign-in.md)
- 221: [The audit stream and the access log](221-audit-stream-and-access-log.md)
- 222: [Offline tokens for a region that is cut off](222-offline-tokens.md)
- 128: [`token revoke` waits until every node has confirmed](128-confirmed-revocations.md)
- 345: [The log keeps sign-ins](345-the-log-keeps-sign-ins.md)
- 375: [Renewals take turns at the leader](375-renewals-take-turns-at-the-leader.md)
- 538: [Without TLS, a token goes only to one's own port or to root's](538-tokens-and-local-ports.md)
- 539: [Which refusals end a sign-in](539-final-refusals-of-a-provider.md)

### Overload

- 58: [Bounding what a land costs a replica](058-bounding-what-a-land-costs.md)
- 59: [Admission control: charging every request to its caller](059-admission-control.md)
- 71: [A second round of attacks: charging for what a read returns](071-a-second-round-of-attacks.md)
- 72: [The cost of a small land: batching proposals, and fewer wake-ups](072-batching-proposals-and-fewer-wake-ups.md)
- 73: [Overload: a short queue of lands, and why the rate still misses its target](073-a-short-queue-of-lands.md)
- 74: [A busy node is not overloaded, and small lands are checked in batches](074-busy-is-not-overloaded.md)
- 87: [One bound on a caller's memory, and why floods of watches starved other clients](087-one-memory-bound-for-a-caller.md)
- 365: [One total for a caller's requests and connections](365-one-total-of-memory.md)
- 154: [A storm of connections](154-a-storm-of-connections.md)
- 213: [A storm of clients that are themselves slow](213-a-storm-of-slow-clients.md)
- 212: [Overload: a window at the caches, which was not kept](212-overload-once-more.md)

### The structure of the code

- 52: [The layers of the code](052-layers-of-the-code.md)
- 53: [Formats that can evolve, and rolling upgrades](053-formats-that-evolve.md)
- 60: [Feature levels in the state machine](060-feature-levels-in-the-state-machine.md)
- 61: [One deriver for each kind of derived data](061-one-deriver-for-each-kind-of-data.md)
- 64: [Checking dependencies](064-checking-dependencies.md)
- 118: [Drafts have a crate of their own](118-drafts-in-a-crate.md)
- 523: [The upkeep of blob stores is a crate of its own](523-upkeep-in-a-crate.md)

### Testing

- 9: [The deterministic simulation of replicas](009-deterministic-simulation.md)
- 30: [The fault suite, which breaks real processes under load](030-fault-suite.md)
- 35: [Fuzzing every decoder](035-fuzzing-the-decoders.md)
- 43: [Checking that changed tests are as strict as before](043-review-of-changed-tests.md)
- 102: [Checking Git pushers under faults](102-checking-git-pushers-under-faults.md)
- 105: [Checking drafts, policies and garbage collection independently](105-checking-drafts-independently.md)
- 135: [The independent check in CI](135-the-independent-check-in-ci.md)
- 136: [Checking the fixes of release 0.2.0](136-checking-the-fixes.md)
- 200: [Checking the queue, branches and regions by workloads of their own](200-checking-features-by-their-own-workloads.md)
- 236: [Checking purges, hooks and sign-in from outside](236-checking-purges-hooks-and-sign-in.md)
- 255: [Checking the release](255-checking-the-release.md)
- 360: [A judge for each promise](360-a-judge-for-each-promise.md)
- 331: [The excuses of the search for lost work](331-the-excuses-of-the-search-for-lost-work.md)
- 502: [A planted violation must change the record](502-a-plant-must-change-the-record.md)
- 550: [Rules mark promises](550-rules-mark-promises.md)
- 109: [The search for the conflicts after a killed pull in a mount](109-conflicts-after-a-killed-pull.md)

### Benchmarks, and what they showed at the time

- 570: [Where the time of a burst goes](570-where-a-bursts-time-goes.md)
- 558: [What the rules of 0.4.0 cost, and what fresh seeds found](558-what-the-rules-cost.md)
- 15: [Checking every answer of a benchmark without slowing it](015-checking-a-benchmark-run.md)
- 16: [Generating benchmark data that compresses like source code](016-generated-benchmark-data.md)
- 132: [Generated files that resemble their neighbours](132-generated-source-code.md)
- 133: [Jobs of the real size, and machines that are warm in a minute](133-warm-machines-and-real-jobs.md)
- 134: [One import of 3 million files for many runs](134-one-import-for-many-runs.md)
- 31: [The first baseline, commit 301a281](031-first-baseline.md)
- 32: [What the first runs on separate machines changed](032-first-runs-on-separate-machines.md)
- 66: [The hard bursts: how they are generated, and where their time went at the start](066-hard-bursts-starting-point.md)
- 83: [What the slowest jobs of the standard burst wait for](083-what-the-slowest-jobs-wait-for.md)
- 86: [A crowded far region, and the loss of one of its caches](086-a-crowded-far-region.md)
- 104: [What a whole region at full size showed](104-a-whole-region.md)
- 210: [`halyard` and `single-use` on separate machines, again](210-halyard-after-the-redesign.md)
- 217: [Long histories, measured again](217-long-histories-measured-again.md)
- 250: [A year of history](250-a-year-of-history.md)
- 242: [A job on an empty machine](242-a-job-on-an-empty-machine.md)
- 247: [Ten failure scenarios, and every run of them](247-the-failure-scenarios.md)
- 253: [The release against its predecessor](253-the-release-against-its-predecessor.md)
- 324: [What the fixes of 0.3.0 cost](324-what-the-fixes-of-0-3-0-cost.md)

## Decisions that were replaced

| Decision | Replaced by |
|---|---|
| 3: [Fair shares of a node between tokens](003-fair-shares-between-tokens.md) | [59](059-admission-control.md) |
| 36: [Keeping the land rate under ten times the load](036-land-rate-under-overload.md) | [59](059-admission-control.md) |
| 44: [A hundred jobs at once on one machine](044-a-hundred-jobs-on-one-machine.md) | [67](067-one-copy-of-each-file.md) |
| 107: [A move across an ignore rule is refused, not guessed](107-moves-across-ignore-rules.md) | [505](505-ignored-files-without-guesses.md) |
| 404: [A release refuses while an ignored file could be a missing new file](404-a-new-file-that-goes-missing.md) | [505](505-ignored-files-without-guesses.md) |
| 420: [Recognizing an ignored file after a move](420-identities-of-ignored-files.md) | [505](505-ignored-files-without-guesses.md) |
| 395: [Each copy of a working copy's land expires](395-a-land-that-expires.md) | [506](506-refusing-in-rare-states.md) |
| 425: [A land's window goes by a replica's clock](425-a-lands-window-goes-by-a-replicas-clock.md) | [506](506-refusing-in-rare-states.md) |
| 140: [Reusing a runner's folder](140-reusing-a-folder.md) | [296](296-reuse-keeps-nothing.md) |
| 204: [Checkouts in memory, with no overlay](204-checkouts-in-memory.md) | [536](536-overlays-on-request.md) |
| 240: [Bind mounts that the node cache cannot see](240-unseen-bind-mounts.md) | [536](536-overlays-on-request.md) |
| 295: [A tmpfs for each checkout in memory](295-a-tmpfs-for-each-job.md) | [536](536-overlays-on-request.md) |
| 146: [Compressing neighbours together](146-compressing-neighbours-together.md) | [176](176-blob-groups.md) |
| 176: [Blob groups were built, and removed](176-blob-groups.md) | Nothing. Each content is compressed alone |
| 175: [`halyard` on separate machines](175-halyard-on-separate-machines.md) | [210](210-halyard-after-the-redesign.md) |
| 186: [Designs for a new Git gateway that fail](186-a-new-git-gateway.md) | [216](216-the-git-index.md) |
| 265: [Two names of one person](265-two-names-of-one-person.md) | [286](286-approvals-from-another-person.md) |
| 350: [Knowing a draft's commit from its text](350-knowing-a-drafts-commit.md) | [510](510-only-a-change-id-names-a-change.md) |
| 379: [Knowing a draft's commit after any rebase](379-a-drafts-commit-after-any-rebase.md) | [510](510-only-a-change-id-names-a-change.md) |
| 402: [A version holds the hash of its pushed commit](402-a-version-holds-its-pushed-commit.md) | [510](510-only-a-change-id-names-a-change.md) |
| 427: [A commit of an amended draft may only repeat its land](427-a-drafts-commit-may-only-repeat-its-land.md) | [510](510-only-a-change-id-names-a-change.md) |
| 465: [An amend that lands outside its draft](465-an-amend-that-lands-outside-its-draft.md) | [510](510-only-a-change-id-names-a-change.md) |
| 466: [What a pull keeps of a reverted draft](466-what-a-pull-keeps-of-a-reverted-draft.md) | [510](510-only-a-change-id-names-a-change.md) |
| 399: [A clone beside a tag that has a purged file](399-a-clone-beside-a-tag-with-a-purged-file.md) | [511](511-blobs-that-git-never-gets.md) |
| 373: [Which files of a change are compared](373-which-files-are-compared.md) | [394](394-one-pass-over-a-change.md) |
| 377: [A backup rewinds the drafts that keep changing](377-a-backup-rewinds-busy-drafts.md) | [515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) |
| 389: [A backup keeps a summary of names](389-a-backup-keeps-a-summary-of-names.md) | [515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) |
| 441: [A restore doubts what its backup cannot show](441-a-restore-doubts-what-its-backup-cannot-show.md) | [515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) |
| 470: [A doubted block stays doubted](470-a-doubted-block-stays-doubted.md) | [515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) |
| 400: [Which blob store a replica trusts](400-which-store-a-replica-trusts.md) | [521](521-only-an-operator-gives-a-store.md) |
| 408: [A retired bucket stays retired](408-a-retired-bucket-stays-retired.md) | [521](521-only-an-operator-gives-a-store.md) |
| 442: [Drafts beside a trunk of release 0.2.0](442-drafts-beside-an-old-release.md) | [522](522-no-copying-between-volumes.md) |
| 475: [Finding a renamed folder at a bounded cost](475-finding-a-renamed-folder-at-a-bounded-cost.md) | [526](526-the-server-judges-only-paths.md) |
