# The check of the HTTP API failed by chance, because it took a refusal for acceptance

Tier 1. It has no case.

**How it showed.** `scripts/check-api` passed 15 runs of its usual size. One of five runs with `EXAMPLES=400` failed with "Schema-violating request accepted".
Schemathesis had drawn a land with more `unchanged` paths than the schema allows, and the server had refused it with 413 and `too_large`. At that rate about one CI run in 60 would fail.

**Cause.** The test was wrong. Schemathesis has a list of the statuses that count as refusals, and 413 is not on it. The API answers 413 to every request that passes a limit on size, and its OpenAPI document says so.

**Fix.** The script gives Schemathesis the list, with 413 added. Of the statuses from 500 up, which all counted before, only 503 counts now. A request that breaks the schema and gets a status of success still fails the check.

**Test.** The script itself is the test. We also ran Schemathesis against a small server that gives one status to every request. With 413, it failed without the new setting and passed with it. With 200, it failed with the new setting too.

**Attempt to break it.** Somebody else compared the new list with that of Schemathesis 4.32.5. It adds only 413, and it narrows `5xx` to 503. Every 2xx status still fails the check.

**Cost.** None.
