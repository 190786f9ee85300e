# A starved cache became an owner again whenever it missed a probe

Tier 3. It has no case.

**How it showed.** One of two caches ran for 10 ms in every 300 ms. Long after everybody had noticed that, `land` commands on three machines took 1.3 to 1.5 s at the same moment.

**Cause.** A probe may take 250 ms, so a starved cache misses some. Its peer then ranked it as down instead of slow. A slow peer is left out at once, but one that is down only after two fetches have failed.
A fetch that was already waiting for the owner was never moved either.

**Fix.** A node stays slow when it misses a probe, and a waiting fetch moves once its owner is left out. [The measurements](../247-the-failure-scenarios.md#a-starved-cache) cover both changes together.

**Test.** `a_starved_node_stays_slow_when_it_misses_a_probe`. No test fails without the move of a waiting fetch.

**Cost.** One timer for each fetch from another cache.
