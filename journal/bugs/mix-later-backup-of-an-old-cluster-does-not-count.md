# The later backup of an old cluster did not count

**Tier** 3. **Found by** an independent test of the operator's tools.

**How it showed.** Release 0.2.0 backed up a cluster of 0.2.0, and then 0.3.0 did, with no land in between. About half of the restores used the earlier index, and so refused approved drafts.

**Cause.** An index of format 5 has no generation, so the checksum decided between two at one position.

**Fix.** At one position, `backup.json` counts if its checksum is right, because every run replaces that file.

**Test.** `the_later_of_two_runs_at_one_position_counts_in_the_backup_of_an_old_cluster`.
