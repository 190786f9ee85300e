# An author could choose the old contents that a review shows

Tier 1. It has no case.

**How it showed.** An independent review found it. An author saved a stack of two drafts, and the upper draft came to lie on an earlier version of the lower one. It still recorded the contents that the request had sent beneath it. A review compares with those contents, so it left out any lines that the author had put there.

**Cause.** A waiting submit without a version stored its receipt under the caller's own retry id, and the binary protocol accepts any id. The author chose the id that the later save would derive. The save took that receipt for its own, and never saved the lower draft.

**Fix.** Every request now derives the id of its receipt, so a caller cannot choose it. A rebase also checks that a receipt names a version on the parent that it has merged with. That race between two copies of one rebase was only read, and has no test.

**Test.** `a_submit_cannot_leave_a_receipt_that_a_later_save_takes_for_its_own` in `crates/server/node/tests/replicas/drafts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read how each kind of request derives the id of its receipt, and found no two kinds that a caller can make equal.

**Cost.** A waiting submit that is repeated across the upgrade is recorded again. A replica that has not been upgraded still lets a caller plant a receipt.
