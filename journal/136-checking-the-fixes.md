# Checking the fixes of release 0.2.0

The check judges the decided designs, and 23 of the 29 new promises. It was written from the promises and the user documents, without reading the product's source.

## Can the new rules fail?

A planted violation only tests the judge. The stronger test is a program that has the bug, so each new scenario ran against version 0.1.0.

| On version 0.1.0 | Promises |
|---|---|
| Broken, as expected | P4, P66, P68, P70, P74, P75, P89, P133 to P138, P141, P142, P144, P146, P147, P149 to P154, P158, P159 and P161 |
| Held, so the scenario is not known to reach its bug | P156, with 64 observations after killed pulls. Also the submit of a draft that the bucket forgot |
| Not tried, because the old `accept-data-loss` takes other flags | P60 and P157. Their scenarios found bugs in the new code instead |
| Broken by an earlier form of the scenario, in every run of that version | P160, which was then counted under P114 |

With `--store bucket`, version 0.1.0 lost contents at the first fault, which forgot 667 puts. Its checkouts then failed for good.

## What the check found in the fixes

| Promise | What happened | Outcome |
|---|---|---|
| P83 | A gateway that was behind said nothing to `git fetch URL main` if the clone had its newest commit already. Git then gets no pack, and only a pack carries a warning | Fixed |
| P160 | A cache served tokens before the log knew of it. Cut off in a new cluster's first second, it was not waited for by `token revoke` | Fixed |
| P60 | A cluster that loses its majority in its first seconds takes no land after the loss is accepted | Fixed |
| P157 | `pull --reattach` exits 1 in a mount on a lost base | A known issue |

The second and the third showed by accident. A scenario begins the moment that its cluster is ready, which is before the feature level has risen.
The first guess for the second was a restart of the cache. Pausing the cache at different ages of the cluster showed that only the age mattered.

## Mistakes of the check

| Rule | The mistake | The correction |
|---|---|---|
| P70 | It faulted every submit without a version that got a number after a colleague's save. In all four violations, a submit with a version had caused the land | Such a submit is faulted if nothing else can have caused the land, or if its sender's own save was superseded |
| P43 | The scenario gave a single replica its "newest" disk back, although the replica had rightly gone on from the copy | The disk is swapped only if nothing was acknowledged on the copy. Every acknowledged land must still be there |
| P133 | The bucket also forgot the contents of drafts, for which nothing is promised, so backups reported losses | The mixed load spares them. A scenario checks that a forgotten draft is refused or readable |
| P139 | The scenario expected a replica to wait for its volume. The fix is in the systemd unit, which restarts it | The promise names the unit, and the check does not cover it |
| P152, P154 | The scenarios allowed no refusal that names the moved file, and looked for `revert`'s copy in one fixed place | They follow the command's advice, and its `kept_in` |

The list of earlier runs is in `b393457:reports/check/README.md`.
