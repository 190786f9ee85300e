# Older trees and path history were never rebuilt while lands kept derivation busy

Tier 3. It has no case.

**How it showed.** After a restore, or the loss of its derived data, a replica derives the head first. In a test where a new checkpoint was due at every step, it derived no older checkpoint at all. `log PATH`, `blame` and reads of old numbers would have failed for as long as that load lasted.

**Cause.** A worker backfilled its gap only when no new checkpoint was due.

**Fix.** While there is a gap, every fifth step backfills it. A fast-forward that has begun is finished first.

**Test.** `the_gap_is_filled_although_a_new_checkpoint_is_always_due` in `crates/server/derived/src/tests.rs`. It failed without the fix.

**Attempt to break it.** A review read the change, including its turns during a fast-forward and after the state has gone back, and found no fault. A deriver that fast-forwards again and again still widens its gap. Only [an administrator's lands](an-administrators-lands-outrun-derivation.md) could cause that, which the review ran.

**Cost.** Until the gap is filled, a replica that is saturated with lands derives new checkpoints about a fifth more slowly.
