# A node ignored its own certificate after a wrong one

Tier 4. Cases: `ops-node-ignores-its-own-certificate-after-a-wrong-one`.

**Who found it.** An independent test of limits, probes and certificates.

**How it showed.** A cache took the pair of a replica on the same host, and then refused its own until a restart.

**Cause.** A new certificate could gain the name that marks a replica, but never lose it.

**Fix.** The old and the new certificate must agree on that name.

**Cost.** None.

**Test.** `a_running_node_takes_only_a_whole_new_pair_that_its_callers_accept`.
