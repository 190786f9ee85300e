# 502. A planted violation must change the record

## What holds today

`tools/check/run --judge RECORD --plant` fails for a plant that leaves the record as it was, and prints `CHANGES NOTHING`. A plant that finds nothing to spoil must say so.

## The mistake

On a short record of release 0.3.0, the judge was reported to miss a planted violation of P68. The plant moved every check's result from a rebased version to the version that was first saved.
It never looked at whether that breaks a promise.

That record was not kept, so we measured a new short one. It had 277 results, and 29 of them were on rebased versions. Moving those broke P68 for only 8 lands.
A shorter record can have no such land, and the plant then changes nothing that matters. The judge was probably right.

## The options

| Option | Outcome |
|---|---|
| Fail a plant that changes nothing | Built, but not enough alone. Most of the moved results changed the record and broke no promise |
| Let the plant choose a draft that was tested again after its parent's amendment, under a policy with a check | Built. The record had 6 such drafts, and the judge found the violation in each |

## What it costs

Each plant reads the record once more. A record without such a draft does not test this rule of the judge, and the output says so.
