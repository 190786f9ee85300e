# The node cache kept a replaced CA file

Cases: `job-node-cache-keeps-a-replaced-ca-file`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** After one job had run with an outdated `ca.pem`, all later checkouts failed until the node cache was stopped.

**Cause.** Clients were kept by the file's path, and read the file once.

**Fix.** Private and shared node caches keep their clients by the file's contents.

**Cost.** Each call reads the file.

**Test.** `a_daemon_notices_that_the_ca_file_was_replaced` in `crates/cli/tests/e2e/next_job.rs`.
