# An older copy of the only bucket counts as a store that is down

A replica relies on what the only bucket has taken, deleted or lacked only if that bucket has [the required seal](413-a-buckets-seal-is-read-back.md).

## The problem

The seal guarded the release of contents and the answer `not_found`. Three other conclusions still came from a copy that `cluster status` had already named:
[a purge was done](bugs/ops-purge-is-done-while-an-older-bucket-stands-in.md), [a revocation was stored](bugs/ops-revocation-beside-an-older-bucket-never-reaches-the-real-one.md),
and [a draft's content was absent](bugs/draft-older-bucket-cancels-a-waiting-submit.md).

## The options

Only the last option was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Let the store's client fail every request once a check has found the copy, as for a folder | Reads of what the copy holds would fail too. Requests between the swap and the next check would still count |
| Check the seal before the request, and skip the request | The copy would keep a purged secret, and a node that is cut off would not find the revocation in it |
| Check the seal only after the request | The real bucket may return between the two, and would pass for the one that took the request |
| Send the request, and count it only if the seal was there before and after | Chosen. Each caller already handles a store that is down, so the work is repeated once the bucket is back or the copy is accepted |

`on_current_bucket` in `crates/server/replica/src/service/own_store.rs` is that rule. It covers erasures, the copies of tombstones and revocations, the end of another trunk's claim,
and the news of revocations that a replica without a majority reads. The search for a change's contents is too frequent for two more reads. It checks the seal only when a content is missing, and then searches and checks once more.

## What was left as it is

- Garbage collection deletes only what the log has given up. If a pass reaches only the copy, the next week's pass deletes those weeks from the real bucket.
- `verify` and backups read through the replicas, which already call no object absent beside a copy.
- The records of the log's positions are read before a replica has a current state, and so a current seal. `docs/design/promises.md` states that limit.
- A regional cache knows no seal. If it is cut off from the replicas while a copy stands in, it misses a revocation that only the real bucket has.
- `cluster accept-data-loss` reads the revocations from the bucket that it finds, without asking for the seal.

## Cost

Two more reads of an empty object for each of those requests, and only if the only store is a bucket. While a copy stands in, `purge` and `token revoke` take effect in the log but exit with 75,
and a replica without a majority stops serving after 60 s.
