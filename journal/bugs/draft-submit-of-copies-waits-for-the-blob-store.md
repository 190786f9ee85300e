# A submit of copies waited for the blob store

Tier 4. Cases: `draft-submit-of-copies-waits-for-the-blob-store`.

**Who found it.** An independent test of limits, probes and certificates.

**How it showed.** With the blob store down, a submit of 20 copies of a file of 1 MiB through the HTTP API got 503.

**Cause.** The limit of 16 MiB counted each path, although each content is sent once.

**Fix.** It counts distinct contents.

**Cost.** None.

**Test.** `a_rename_is_submitted_through_the_http_api_while_the_blob_store_is_down`.
