# A token's own watches stopped its larger lands

Tier 3. An independent test of limits found it.

**How it showed.** Watches had filled a token's total memory. A land of 2 MB with that token exited with 75 after a minute.

**Cause.** The land's connection did not fit, so it had 2 s and almost no room for buffers. Only a refused request could claim the readers' memory, and this one lost its connection before it could be refused.

**Fix.** A write whose connection ends for lack of memory makes the same claim. The node then ends the token's watches, and the next attempt fits. Lands of 2 MB and 20 MB took 4 to 5 s.

**Cost.** That token's watchers must reconnect, and its downloads must resume.

**Test.** `a_land_that_loses_its_connection_to_its_tokens_watches_ends_them`, which failed before the fix.
