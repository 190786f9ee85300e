# A delayed land outlives its window if the clock is ahead

Tier 1. An independent test of working copies found it.

**How it showed.** With the client's clock 15 s ahead, a request that was held for 16 s landed a commit that had been amended offline. The command had warned of that.

**Cause.** [The first window](../395-a-land-that-expires.md) goes by the client's clock.

**Fix.** None has been built yet. The client must learn a replica's time before it sends the first copy. A small request with a closed window would tell it, at the cost of one more round trip for every land.

**Test.** `tools/cases/wc-delayed-land-outlives-its-window-if-the-clock-is-ahead.py` still shows the bug.
