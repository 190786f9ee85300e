# The fault suite hung for good after it had paused a node cache

Tier 1. It has no case.

**How it showed.** A long run (`b393457:reports/faults-suite-long.md`) never began its audit. One node cache was still stopped, and a thread of the suite waited in `statx` on a FUSE mount. CI pauses node caches too, so it could hang by chance.

**Cause.** Two jobs and the fault of their node cache run in one task. A job checks with a blocking call whether its folder is gone. If the node cache had just been paused, that call blocked the task that was to continue it.

**Fix.** A thread of its own sends both signals.

**Test.** None. The race showed once in five long runs, and no long run has followed the fix.

**Attempt to break it.** Somebody else read the change, and ran nothing. The signals, their order and the 500 ms between them are as before. Only the thread that sends them differs.

**Cost.** None.
