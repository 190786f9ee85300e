# A hole in path history outlived the upgrade

**Found by** a review of the earlier fixes.

**How it showed.** `log PATH` lacked lands on a replica whose folder had been overlaid with an older copy under 0.2.0.

**Cause.** [The chain of markers](../310-noticing-lost-commits.md) vouches only for rows that were written with it.

**Fix.** Path history and the index of authors have a new version, so they are derived again. A hole in the set of landed contents only costs a lookup.

**Cost.** After its upgrade, a replica answers `log PATH` and `blame` of older lands with a retryable error until it has caught up.

**Test.** `histories_that_release_0_2_0_derived_are_not_trusted`, `the_upgrade_mends_a_hole_from_an_older_copy_of_the_data_folder`
