# A bucket's settings and answers were misread

Tiers 1 to 3. The client library's defaults were taken on trust, and only Garage had ever answered.

| Case | How it showed, and why | Fix |
|---|---|---|
| `git-backup-goes-to-the-endpoint-in-the-environment` | `backup` exited 0 and wrote to `AWS_ENDPOINT_URL_S3`, which the library prefers to an explicit endpoint. A stray session token was sent with the file's key | The environment supplies only credentials that the file lacks. A list of what is taken also covers the variables that change addressing or signing |
| `log-endpoint-without-the-bucket-makes-contents-lost` | `NoSuchBucket` from one endpoint made `verify` report damage. The library gives one error for every 404 | A 404 means absence only if its body says `NoSuchKey`, or is empty. Otherwise the next endpoint is asked |
| `git-backup-gives-up-at-a-short-slowdown` | Four attempts were used up within 0.1 s | `SlowDown` and 429 use up no attempt. The pause doubles from 0.1 s to 4 s, within the request's 20 s. Other errors still fail quickly, because callers have other sources to ask |
| `log-refused-key-is-never-reported` | Write-behind logged its failures at the debug level | The store's client logs a failure's cause, at most once in 10 s |
| `git-backup-cannot-write-to-a-locked-bucket` | Object Lock requires a checksum | The setting `checksums`. It is off by default, because only Garage and a mock could be tried |
| `log-documented-bucket-rights-are-not-enough` | Without the right to list, S3 answers 403 for an absent key | The guide asks for that right |

**Tests.** `bucket` in `crates/core/store`, and `the_environment_supplies_only_the_credentials_that_the_file_lacks`.
