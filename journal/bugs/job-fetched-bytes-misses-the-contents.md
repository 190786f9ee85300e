# A plain checkout could miss the last reply of the node cache

Tier 3. Cases: `job-fetched-bytes-misses-the-contents`.

**How it showed.** A checkout that fetched 500,000 bytes reported 118.

**Cause.** If the last file filled whole messages, the command never read the closing reply. That reply holds the count, and the outcome of the last
check of the token.

**Fix.** The command reads up to the closing reply before it keeps the checkout.

**Test.** `a_plain_checkout_reports_the_bytes_of_a_last_file_that_fills_whole_messages` in `crates/cli/tests/e2e/node_cache.rs`. It failed without the
fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.
