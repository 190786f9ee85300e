# A land over a slow link gives up on a live node

Tier 3. An independent test of working copies found it.

**How it showed.** Through a relay at 40 KB/s, 7 of 60 lands of 240 KB exited with code 75.

**Cause.** It is not proven. The probe of the node probably waits behind the land's body on the same connection.

**Fix.** None has been built yet.

**Test.** `tools/cases/wc-land-over-a-slow-link-gives-up-on-a-live-node.py` still shows the bug.
