# A node took a wrong certificate, and nothing watched the authority's expiry

Tier 3. It has no case.

**Who found it.** Independent tests of operations and of the core, from the code.

**How it showed.** A pair from another authority was copied over a running node's files. Within 3 s no client accepted that node.

**Cause.** The node checked only that the key belongs to the certificate. The metric of expiry covered only the node's own certificate.

**Fix.** A node keeps its present pair if its authority vouches for that one and not for the new one. It also keeps it if the new one has none of its host names, or lacks a replica's mark. `trunkline_authority_expiry_timestamp_seconds` has an alert.

**Cost.** A change of the authority or of all host names needs a restart. The authority still cannot be renewed in place.

**Test.** `a_running_node_takes_only_a_whole_new_pair_that_its_callers_accept`, which failed without the fix. It replaces a test that renewed with another authority's pair.
