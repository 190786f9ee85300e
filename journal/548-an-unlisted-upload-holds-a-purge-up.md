# 548. An upload that cannot be listed holds a purge up

## What holds today

If a bucket answers the listing of unfinished uploads with the status 501, no purge is done, and `purge status` says why. That does not apply with `atomic_puts`, which begins no upload.

## The mistake

[The first rule](520-hidden-copies-in-a-bucket.md) believed such a server, because no operator could end the wait. But by default nearly every file is written as a multipart upload, and none is ever aborted.
So a put that was cut off left the secret in the bucket, and the purge was `done`.

## The options

| Option | Verdict |
|---|---|
| Wait, unless `atomic_puts` is set | Chosen. The operator clears the uploads on the server once, and the setting then ends the wait |
| Record each upload's id before its first part | Not built. It adds a write to every put, and knows nothing of earlier uploads |
| Also wait for a server that takes the listing for another request | Not built. Only mocks are known to answer so, and the same answer would fail every purge on them |

## What it costs

A server that has neither this listing nor atomic puts finishes no purge. The visible copies are still deleted.
