# A repeated request for an override gave up a survivor that had answered (open)

Tier 2. Cases: `log-repeated-override-gives-up-a-survivor-that-answered`.

**How it showed.** Two of five replicas survived, and only one of them held the last five lands. Both crashed while the other one ran `cluster accept-data-loss`, and only that one returned. The command reported success, and the five lands were gone. Commit ad0f2c6e does the same.

**Cause.** The command repeats its request by itself when its connection breaks. The replica [remembers who has answered](bug-an-override-gives-up-a-survivor-that-answered-its-survey.md) only within one request. So the second request takes the silent survivor for a lost one.

**Attempt.** The fix above covers every failure that leaves the request running. No fix for a broken request has been tried yet. The command could fail instead of repeating a request that may have arrived, so that the operator decides.
