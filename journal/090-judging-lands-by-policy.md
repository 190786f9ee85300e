# 90. Judging a land by the policy, atomically with the land

## What holds today

- The replicated state holds the text of every `POLICY` file in force, and a *policy version* that counts the changesets which changed them. A changeset carries its policy texts in a header extension.
- The proposing replica judges a land from policies that it keeps parsed in memory. The entry's header names the policy version.
- The state machine refuses the entry if a policy that concerns the land has changed since that version. It remembers the folders of the last 1,024 changes for that. The proposer then judges again, up to eight times.
- An entry that names no version is accepted until the first policy lands, and refused from then on.
- A `POLICY` file that landed below feature level 2 is an ordinary file until it lands again.
- [Only an administrator](528-the-authors-of-a-land.md) adds the first policy.

## The problem

A policy must hold at the moment of the land, although policies change and lands are proposed on any replica. Applying the log must not parse files, and a land without a policy must not get slower.

The first design, on paper, had the proposer read the `POLICY` files from the tree at its head. It then asserted every path that it had consulted as `unchanged`, present or absent.
We looked for its faults before building it, and built none of it. So the comparisons below are arguments, and only the result was measured.

## What was wrong with the design on paper

1. **It made lands wait for derived data and for the blob store.** The path index holds no content ids, so finding a `POLICY` file needs a view of the head. Reading it needs the blob store.
   Both are promised to be off the path of a land. With the blob store down, a restarted replica could have judged nothing.
2. **It added reads to the one thread that applies the log:** one for each folder above each changed file, even on a trunk with no policy.
3. **Judging a long land again would have staged it again.** The assertions were part of the land, and a staged land is named by the hash of its bytes.
4. **Any file named `POLICY` would have come into force with the upgrade.** A prose file would have locked its folder. Worse, anyone who could land before the upgrade could have planted a root file that names them the owner.

## Options for noticing a change of policy

| Option | Cost for each land | What makes a land be judged again |
|---|---|---|
| Assert each consulted path | A read for each folder | A change of a policy above one of its files |
| One version for all policies | One comparison | Any change of policy, so one team's edits could starve every large land |
| One version, and a list of the folders that recent versions changed | One comparison, and a walk over the land's paths only if the version differs | A change of a policy above one of its files |

We chose the third. In the test `a_large_land_gets_through_while_other_policies_keep_changing`, four writers keep landing policies while 40,000 files land, and no land is judged twice.

Somebody who may edit a policy above a large land's files can still make that land fail with a retryable error, by editing without pause. That person could as well have forbidden the land.

## Why the texts are in the header

The texts could have travelled beside the changeset, in the log entry alone. But a restore replays changesets, and would then have had to read contents and to guess which files had been in force.
With the texts in the header, the history itself says which land enacted which policy. Backups needed no change.
The price is that followers of the feed get those texts, and that one change may hold only 768 KiB of them.

## The moment when the level rises

The paper said that from level 2 the state machine refuses every land that was not judged. Every land in flight at the rise would then have been refused once.
But an unjudged land is harmless while no policy exists, and the first policy can land only at level 2, when every replica judges. So the refusal starts with the first policy, and the rise is invisible to lands.

A new cluster starts at level 1 and rises about a second later. A script that ran `up` and then landed a policy would have got an ordinary file. So a land with a `POLICY` file waits up to 3 s for the level, and is otherwise refused as retryable.

## Imports

In another system's history, the name may mean anything, so a malformed file is imported as an ordinary file. A well-formed file comes into force, because a policy that is visible and not enforced would be a trap.
It does not bind the imported commits after it, or no repository that used policies could be imported again. A policy that landed in the ordinary way does bind imports.

## Measurements

All runs were on one machine of 32 cores that other work kept at a load average of 60 to 120, at commit 7d8ac9a or shortly before it. The reports (`b393457:reports/drafts/README.md`) have the commands.

**Judging alone.** With 2,000 policies, judging a direct land of 5 files took 1.0 to 1.6 µs, and one of 30,000 files took 3.9 to 8.9 ms (three runs of the example `judge_speed`).
A change of policy copies the index of policies on the applying thread, which took 0.13 to 0.21 ms.

**Lands at 1,000 per second.** The three replicas together used 2.10, 2.35 and 2.19 ms of CPU for each land without policies. With a policy in every project they used 2.27, 2.12 and 2.07 ms. The runs alternated, and the difference is within their spread.
We did not compare a trunk without policies with the commit before this work.

**A small burst beside 200 saves per second.** Each pair ran at the same time on two clusters, so that both met the same noise. A run had 20,000 files, 2,242 lands and 200 jobs in bursts, and its data was in memory.

| Pair | Lands without and with, p50 | p99 | Jobs without and with, p50 | p99 | Save, p99 | Save until read, slowest of 42 |
|---|---|---|---|---|---|---|
| 1 | 4.9 and 4.6 ms | 23 and 21 ms | 47 and 47 ms | 81 and 75 ms | 37 ms | 167 ms |
| 2 | 5.3 and 5.1 ms | 67 and 102 ms | 47 and 47 ms | 250 and 318 ms | 169 ms | 589 ms |
| 3 | 21 and 25 ms | 85 and 148 ms | 136 and 141 ms | 303 and 332 ms | 194 ms | 477 ms |

The target was a p99 within a tenth. **The lands met it in one pair of three, and the jobs in two.** The machine was least busy during the first pair. These runs cannot tell the cost of drafts from the wait for a core,
so the target is not shown until it is measured on separate machines. A save of five files on average cost the three replicas 2.2 to 4.5 ms of CPU together, and a profile showed no function of ours above 1%.

## Tests

- The simulation has a second workload in which submits race edits of the policy, saves, votes and rebases. Its model of a policy shares no code with the server.
  It found no violation in 424 seeds, with 12,953 submits answered and 16,137 faults (`b393457:reports/simulation-reviews.txt`). When a planted bug makes every judgement count as current, the model reports a broken policy.
  When we took out the comparison of a draft's revision by hand, 30 of 40 seeds failed.
- `a_file_named_policy_from_before_the_upgrade_binds_only_once_it_lands_again` upgrades the oldest supported commit under load.
