# Which blob store a replica trusts

## What holds today

A store's address no longer counts. [Its labels do](521-only-an-operator-gives-a-store.md).

## The problem

A leader read contents back from whatever bucket its own configuration named, and then had every replica drop them. With [a retired bucket](bugs/ops-replica-that-missed-a-move-of-the-bucket-loses-contents.md), that lost an acknowledged file in three runs of three.

## The options

Only the last option was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Release nothing while the store names a partner that the configuration lacks | It misses a mistyped, foreign or emptied bucket. It would also stall a cluster that removed a store long ago and kept `pairs/` |
| Require the newest seal of a bucket, as of a folder | A bucket may lose an acknowledged put in a power cut. The real store would then be refused |
| Record only the address in the log | Endpoints change, and may differ between replicas |
| Trust the store that a majority of the replicas names | A typing mistake in `cluster.toml` reaches every replica |
| Accept a store that has the recorded address or the recorded seal | Chosen. An unchanged configuration needs no request, and cannot be refused |

## One store of a pair

The chosen rule alone leaves a gap. While the log names both stores, a replica with only the old store looks exactly like one with only the new store, and whichever leads first would retire the other store.
The operator already tells them apart, by deleting `pairs/` from the remaining store. So the first option applies too, but only while the log names two stores.

## An empty bucket

An empty bucket at a new address is a typing mistake or the replacement of a lost store. Both documented ways to replace a store, a repair from a backup and `cluster rewrite-record`, leave a note under `restored/`. A bucket with such a note and without `founders/` is accepted.

## What the rule does not cover

- An older copy of a bucket at the recorded address needs [a later rule](413-a-buckets-seal-is-read-back.md).
- Of two stores, one known store is enough, because that is how a store is added. [A later rule](408-a-retired-bucket-stays-retired.md) keeps a replaced second store from becoming the partner again.
- A store that is removed before the other is filled looks like one that is lost, and the cluster must go on without a lost store. `verify` names what is missing.
