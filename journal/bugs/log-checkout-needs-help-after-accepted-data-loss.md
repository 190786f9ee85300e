# After an accepted loss, a machine that had seen a lost number could not check out

Tier 3. Cases: `log-checkout-needs-help-after-accepted-data-loss`.

**How it showed.** On the healthy cluster, `checkout` on such a machine failed with `wrong_trunk` until somebody deleted `heads` in its cache folder.

**Cause.** The machine could not tell a loss that an operator had accepted from a disk that had gone back, and so refused both.

**Fix.** After a loss, every node puts the era into its answers. It has the era from the mark that the replicas add to the revocations. The machine saves the era with its highest number. A later era makes it start again from a confirmed head. A disk that goes back begins no era, so that head is still refused, also after an earlier accepted loss.

**Test.** `a_machine_follows_an_accepted_loss_but_not_a_disk_that_has_gone_back_since` in `crates/cli/tests/e2e/working_copy/lost_lands.rs`, which failed against a binary without the fix. It replaces the test that expected the refusal. A test in `floor.rs` covers several processes.

**Attempt to break it.** An independent review read how a client could be made to go back. A disk that has gone back reports no higher era, and a restored cluster has another trunk id. Only a node that has accepted the token sends the header, and no caller can revoke the name that holds the era. A stale cache can only raise the number, but it [served lost lands](a-cut-off-cache-serves-lost-lands.md), which is fixed. The test in `floor.rs` failed when a number of an earlier era was kept.

**Cost.** A new header, and 16 more bytes in each file under `heads`. The first checkout after a loss can take a few seconds longer. On a cluster that has had a loss, a machine starts again from a confirmed head once when it is upgraded. A number that a machine takes from a cut-off node after it has heard of the loss still needs the old remedy.
