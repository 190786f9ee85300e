# A clock that was behind ejected running entries

**Found by** an independent test of the core, with wrong clocks.

**How it showed.** A replica whose clock was two hours behind led for two seconds. Once its clock was right, every running entry was ejected for missing a deadline of an hour.

**Cause.** The fix for clocks that are ahead overwrote each start in the future with the leader's own time.

**Fix.** The recorded start stays. The leader also notes by its monotonic clock when it first saw a start in the future, and counts from the earlier of the two.

**Cost.** After a clock was ahead, each new leader gives the run its whole deadline again.

**Test.** `a_clock_that_was_behind_for_a_moment_does_not_shorten_a_run`.
