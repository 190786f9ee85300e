# Certificates lasted too long for macOS

**How it showed.** A cache's certificate was valid for 4,019 days, and Apple's systems accept 825.

**Why.** Nodes never reread a certificate, so it was made to outlast the cluster.

**The fix** is in [journal 156](../156-certificates.md). The test is `a_running_node_takes_a_new_certificate_once_its_key_has_come_too`.
