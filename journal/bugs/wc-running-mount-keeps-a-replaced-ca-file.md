# A running mount kept a replaced CA file

Tier 3. Found by reading the code.

**How it showed.** A client that was made before the CA file changed could open no connection to the cluster.

**Cause.** A client read the file once, and a mount keeps its client until the next command in it.

**Fix.** Every client reads the file for each new connection, and loads it again if it has changed.

**Cost.** One read of a small file for each TLS handshake.

**Test.** `a_running_client_notices_that_the_ca_file_was_replaced` in `crates/cli/tests/e2e/next_job.rs`. It failed before the fix. It uses a client directly, and no mount.
