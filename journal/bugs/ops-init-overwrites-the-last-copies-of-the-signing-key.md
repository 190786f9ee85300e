# `init` overwrote the last copies of the trunk's key

Tier 1. Cases: `ops-init-overwrites-the-last-copies-of-the-signing-key`, `ops-renewal-without-the-authority-makes-a-new-one`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** The folder `keys` was missing. `up` advised `init`, which wrote a new trunk's key over each replica's copy. Without `keys/ca.pem`, a renewal made a new authority, and every client then refused the nodes.

**Cause.** A description without keys was taken for a new cluster, whatever else the folder held.

**Fix.** No command writes a folder whose nodes hold something that `keys` lacks: the signing key, another trunk's key, the record of an accepted loss, or the certificate authority. Each refusal says what to put back.

**Cost.** None.

**Test.** `init_replaces_no_key_that_only_the_nodes_still_have` in `crates/cli/tests/e2e/folder_checks.rs`.
