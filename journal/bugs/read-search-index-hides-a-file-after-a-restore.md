# A search index kept hiding a file whose purge a restore had undone

Tier 2. It has no case.

**Who found it.** An independent test of the readers, from the code.

**How it showed.** It was not run on a cluster. In a unit test, an index that had erased a file was loaded for another trunk.

**Cause.** The index is checked against the ids of the lands, which a restore keeps. Those ids do not cover purges.

**Fix.** The catalog names its trunk. An index of another trunk, or of release 0.2.0, is built again if it lacks a purged file. Regional caches and Git gateways already name their folders by the trunk id.

**Cost.** A search node that has erased a purged file builds its index once more after the upgrade.

**Test.** `an_index_that_lacks_a_purged_file_serves_only_the_trunk_that_purged_it`, which failed with the check switched off.
