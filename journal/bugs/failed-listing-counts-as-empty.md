# A failed listing counted as empty, and a proxy's 404 as an absent key

Tier 1. An independent test of outside services found it. Cases: `log-failed-listing-lets-a-cut-off-cache-serve-a-revoked-token`, `log-failed-listing-lets-a-purge-erase-another-clusters-file`,
`ops-failed-listing-makes-a-restore-revive-a-voided-approval`, `ops-failed-listing-makes-a-backup-erase-chunks-of-a-landed-file` and `ops-empty-404-makes-verify-call-a-good-backup-damaged`.

**How it showed.** A bucket answered listings with the status 200 and an `<Error>`. A cache then saw no revocations, a purge no other cluster, and a restore no voided votes. After one 404 without a body, `verify` called a sound backup damaged.

**Cause.** `object_store` reads any well-formed XML as a listing. Our own code took an empty 404 for an absent key.

**Fix.** The HTTP client refuses a listing whose root is not `ListBucketResult`, or that is truncated and names no next page. An empty 404 counts only if a listing lacks the key too.
Simply requiring `NoSuchKey` would have locked out the stores that never send it.

**Cost.** Each page of a listing is parsed twice. On a store without `NoSuchKey`, each absent key costs one listing.

**Tests.** `a_listing_that_fails_with_the_status_200_is_not_an_empty_listing` and `a_404_without_a_reason_counts_only_if_a_listing_lacks_the_key_too`.
