# 376. A version keeps the meaning with which it was saved

## What holds today

`41+d7` leaves out landed parents only if d7 has `omits_landed_parents`. Every save sets that, because [no node of 0.2.0 runs any more](500-one-order-of-upgrade.md).

## The problem

Release 0.2.0 lays all parents over the number. So [one address had two trees](bugs/mix-version-over-a-number-has-two-trees-during-an-upgrade.md) during an upgrade.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Switch all versions when the level rises | An address changes its bytes, and each cache learns of that at another moment |
| Keep the first new version's number in the state | A restore raises the level anew, and would move that number |
| Mark each version by the level alone | The level does not wait for regional caches, which lay versions over numbers themselves |
| Refuse stacked versions to old caches | A region's CI fails until its cache is upgraded |
| Mark each version once replicas and caches are upgraded | Chosen. The mark travels with the version, also into backups |

Every cache already confirms revocations in the log before it serves. That call now carries its level, and is repeated every 3 s.

## What is left

A cache that goes back to 0.2.0 after all nodes had been upgraded lays all parents over a number again. The guide to upgrades allows going back only before that.
