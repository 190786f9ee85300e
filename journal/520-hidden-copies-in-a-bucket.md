# A purge believes only a listing that it understands

## What holds today

A bucket can keep a purged content in an old version or in an unfinished upload. No read shows either, so the erasure follows one rule:
a hidden copy is gone only once a whole listing of its own key lacks it. Any answer that is not understood fails the erasure, and `purge status` shows that answer.
The rule is in [`hidden_copies.rs`](../crates/core/store/src/blob/hidden_copies.rs), and a backup's bucket goes through the same code.
The status 501 for the listing of uploads [fails the erasure too](548-an-unlisted-upload-holds-a-purge-up.md).

## The mistake

The first version took every XML root that ended in `Result` for an empty page, so that servers without these calls would not block a purge.
A tester who collected reports about other systems found two buckets on which a purge was then `done` while the secret stayed:

- Google Cloud Storage lists versions in a `ListBucketResult`. That counted as "no versions", although the bucket had just said that it keeps them. This was shown with a mock.
- After a restart, MinIO lists an unfinished upload only if the prefix is its whole key. The erasure listed without a prefix. This was shown with a real MinIO.

Two earlier fixes each added one case and kept the default: [a collected week](bugs/ops-purge-leaves-an-expired-drafts-secret-in-a-versioned-bucket.md) and [a busy bucket](bugs/ops-purge-never-ends-on-a-busy-versioned-bucket.md).
Reading the code showed three more ways to the same result: a later page that was refused, a page with a marker but no `IsTruncated`, and a deletion that succeeds but ignores the version's id.

## The options

| Option | Verdict |
|---|---|
| Speak Google's dialect, with `Generation` for `VersionId` | Not built. It could not be tested against the service, and its empty page looks like that of a server which ignores the request |
| List the uploads of each key, in every week that ever was | Not built. The requests would grow with the cluster's age |
| List them in the weeks that the bucket shows | Chosen. A week's first multipart upload follows an empty object `staging/WEEK/begun`, so the week shows even if that upload is cut off |
| Wait for ever on a server that lacks the call to list uploads | Not chosen. No client can find such an upload, so no operator could end the wait |

## What it costs

Each pass makes one more listing for each purged key, and one more for each key that had a hidden copy. A purge on a bucket with versions in another dialect never finishes.
A server that lacks the call for versioning, or takes the listing of uploads for another request, is believed.
