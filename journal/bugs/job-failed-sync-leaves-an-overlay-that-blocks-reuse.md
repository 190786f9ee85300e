# A failed sync left an overlay that blocked `--reuse`

Cases: `job-failed-sync-leaves-an-overlay-that-blocks-reuse`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** After an `fsync` had failed, the folder was a mount with no state folder, and every later `--reuse` was refused.

**Cause.** The state was synced after the mount, and the undo then went through the mount.

**Fix.** The state is synced first, and nothing after the mount can fail the checkout.

**Cost.** None.

**Test.** `an_overlay_checkout_whose_sync_fails_leaves_nothing` in `crates/cli/tests/e2e/next_job.rs`.
