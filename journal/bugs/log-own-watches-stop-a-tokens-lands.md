# A token's own watches stopped its lands

Tier 3. Cases: `log-own-watches-stop-a-tokens-lands`.

**Who found it.** An independent test of limits, probes and certificates.

**How it showed.** Watches had filled a token's total memory, and further watchers tried 30 times a second. A land with that token failed with "connection reset".

**Cause.** [The total](../365-one-total-of-memory.md) keeps a part for connections that do not fit, so that they can finish their requests. The excess watches held all of it, for 2 s each.

**Fix.** When that part is full, a new connection displaces the oldest one that is idle or only sending. So do its buffers when they grow; without that, a land of 100 kB still failed in some runs. Keeping the part for writes was not chosen, because a client may read before it lands.

**Cost.** A long response on a connection that does not fit may be cut before its 2 s are over.

**Test.** `watches_that_do_not_fit_leave_room_for_their_tokens_land`.

**What this missed.** [A larger land](log-own-watches-stop-a-tokens-large-land.md) still failed.
