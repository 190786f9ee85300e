# What a lost pointer may hide

**What holds today.** A pointer under `positions/` that gives no position may have vanished together with newer positions of its kind. Nothing that depends on those positions goes on until something else vouches for them.

| Lost in any store | Who depends on it | What vouches instead |
|---|---|---|
| The pointer to the newest record | Every survey | `rewrite-record`, with an answer from every voter |
| The pointer to the newest commit | The survey of a sole voter | `rewrite-record` |
| Either | `rewrite-record` for a sole voter | The operator, with `--disk-is-current` |

## The problem

Three bugs came from one fix: [an emptied pointer counted as sound](bugs/log-emptied-pointer-hides-a-lost-record.md), [the repair trusted what was left](bugs/ops-rewrite-record-after-lost-pointers-accepts-an-old-disk.md), and [a pointer that hid nothing stopped the cluster](bugs/log-pointer-lost-in-one-of-two-stores-needs-an-operator.md).

## Options that were rejected

These were argued, not built.

**Either of two stores may supply a pointer.** This is the simplest rule, and it is wrong. A write succeeds if one store takes it. Suppose that the first store is down while the second takes a record, and the second then loses that record and its pointer. Both stores then hold exactly the files that they would hold if only the pointer had been lost. No rule can go on in one case and wait in the other.

**A single replica always needs `accept-data-loss`.** That can never reuse a number. But it would give every user a new token and a new trunk each time the blob store of a single replica is replaced, which mostly happens with a current disk.

**Each record also writes the pointer to the newest commit,** so that either pointer can stand in for the other. A sole voter writes commits and records side by side, so each record could set that pointer back.

## What cannot be noticed

If the newest records vanish and their pointers go back, the store is as it once really was. The same holds if the pointers vanish together with the note under `witnessed/`.

Several voters can shrink to one, which may note commits before it has stored the record of that change. A survey overlooks the loss of those commits and their pointer only if every former voter answers, and each that acknowledged the last change of members has forgotten it.
