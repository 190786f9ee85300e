# An emptied mount passed for a new checkout, and mounts piled up

Cases: `job-checkout-in-memory-succeeds-with-an-empty-folder`, `job-release-leaves-stacked-checkouts-in-memory`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** After `rm -rf` had emptied a checkout in memory, the next checkout reported success with no files if the node cache died. Otherwise its mount lay on the old one, which `release` left behind.

**Cause.** Any mount at the folder counted as proof that a failed call had worked. `release` detached only one mount.

**Fix.** A failed call counts as a success only if the path now leads to another mount. A checkout first detaches an emptied checkout in memory, and `release` detaches all that are stacked.

**Cost.** None.

**Test.** `an_emptied_mount_does_not_pass_for_the_new_one_and_goes_with_the_next_release` in `crates/client/checkout/tests/methods`.
