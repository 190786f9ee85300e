# A Git gateway exited when its disk was full

Tier 3. Cases: none.

**How it showed.** An independent check filled a gateway's disk. The gateway discarded its database, and then exited with "No space left on device". A fetch that was under way waited 120 s for the discarded database.

**Cause.** Any failure to open the new database ended the process. Requests that waited for derivation were not told that the database was gone.

**Fix.** If the disk is full, the gateway deletes its databases, and tries again each second. A request that waits for derivation fails at once with a retryable error when the database is discarded.

**Test.** `a_gateway_whose_disk_is_full_waits_for_room_and_goes_on` in `crates/cli/tests/e2e/git_gateway/node.rs` failed against the program of a0f6f1e. `a_wait_for_derivation_ends_when_the_database_is_discarded` in `crates/server/git-gateway/src/store.rs` covers the wait.

**Attempt to break it.** An independent review [replaced the closed port with a retryable error](git-gateway-closes-its-port-on-a-full-disk.md), and then filled an ext4 disk under a gateway twice, once across a restart. No pull gave an old head, and the gateway recovered both times.

**Cost.** While its disk is full, a gateway serves no Git request.
