# A submit was told that it waits although nothing waited

Tier 1. Cases: `draft-submit-says-waiting-when-nothing-waits`.

**How it showed.** A script used one `retry_id` for the submits of two versions. The second got 202, but the approved draft never landed.

**Cause.** The log answered the second submit with the receipt of the first.

**Fix.** The version that a request names is mixed into its retry id. A submit that has a receipt is `stale` unless it still waits or its draft has landed.

**Test.** `a_submit_is_told_that_it_waits_only_if_it_does` in `crates/cli/tests/e2e/review/waiting.rs`. It failed without the fix.

**Attempt to break it.** An independent review sent a submit without a version, and found that [its retry id was still used as it was](draft-planted-receipt-hides-code-from-the-review.md).

**Cost.** A waiting submit reads the draft's record once more.
