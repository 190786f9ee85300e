# The owner of a blob store

## What holds today

Every trunk claims its store in the value `claims`. The trunk with the only claim owns the store, and only an owner collects garbage. A purge deletes an object only if every claimant has purged it.
`purge forget-trunk` ends a claim, and so does an accepted loss of data. `restore` deletes nothing.

## The problem

A restore may reuse the store of a cluster that still runs. Garbage collection knew of no other trunk, a purge knew of them only by listings, and a restore took over every trunk's tombstones.

## The options

None of those that lost was built.

| Option | Verdict |
|---|---|
| `restore` refuses a used store without a new flag | The documented restore into the old bucket, and the documented repair, would fail for scripts that follow 0.2.0 |
| The restored cluster takes the store at its first start | A drill would stop the real cluster from storing contents, and could then purge its files |
| A heartbeat tells whether the owner lives | A cluster that is stopped for an hour is not gone |
| Staging keys name their trunk | Needs a migration, and nobody would delete a lost cluster's weeks |
| Claims, and only deletions need the owner | Built. Puts are safe to share, because a key names its bytes |

## Cost

After a restore into the old store, expired drafts stay until the operator runs `purge forget-trunk`. `restore` prints that command, and the leader logs it.

## What is left

A restored cluster has no claim between `restore` and its first start. That start is refused if another cluster has deleted a needed content meanwhile. See [entry 341](341-a-restored-cluster-checks-its-drafts.md).
