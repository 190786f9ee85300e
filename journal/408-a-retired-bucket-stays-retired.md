# A retired bucket stays retired

## What holds today

A store's address no longer counts. [Its labels do](521-only-an-operator-gives-a-store.md).

## The problem

[One known store of two was enough](400-which-store-a-replica-trusts.md). After a move from A and B to A and C, a replica with the old configuration took the lead.
The next content went to A and B, the replicas dropped it, and C lacked it while the status said "Every content is in both".

## The options

Only the last option was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Refuse a store that its partner does not name | It needs the partner, and the danger is greatest while the partner is down |
| Refuse a store with an older seal | A bucket that was down during an election has one too |
| Refuse a bucket at an unrecorded address that has an older seal, names a partner, and is not the store that the recorded seal has left out | Chosen. It reads only that bucket, and an unchanged configuration needs no request |

An operator who wants that bucket back deletes `pairs/` from it, and the status says so.

## What the rule does not cover

A retired bucket that has been emptied looks like a new one. A leader with the old configuration then fills it in place of C, and C counts as retired until an operator deletes its `pairs/`. [A case shows this](bugs/ops-stale-leader-takes-an-emptied-bucket-back.md).

## Two experiments

- An older copy of the only bucket took the recorded address for one land, and then the real bucket returned. That land's content was only in the copy, and `verify` named it.
  [A later rule](413-a-buckets-seal-is-read-back.md) notices such a copy.
- The first bucket was removed before the second was filled, against the guide. The content stayed in the removed bucket and `verify` named it. The status told the operator to run `verify` before deleting `pairs/`.
