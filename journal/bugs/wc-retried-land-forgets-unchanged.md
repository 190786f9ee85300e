# A resent land that failed its `--unchanged` condition was sent again without it

Tier 1. Cases: `wc-retried-land-forgets-unchanged`.

**How it showed.** `land --unchanged lib` was killed before its answer, after another land had touched `lib`. The next `land` exited 0 and landed the commit.

**Cause.** `settle_land` resent the land with its conditions, and hid the refusal from its caller. `land` then sent the stack a second time, with the new command's empty conditions.

**Fix.** The refusal of a resent land with `unchanged` paths ends `land`, also with `--pull`. The other commands that settle a land print the refusal and go on.

**Test.** `a_resent_land_that_fails_its_conditions_is_not_sent_again_without_them` in `crates/client/working-copy/tests/working_copy/interruptions.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
