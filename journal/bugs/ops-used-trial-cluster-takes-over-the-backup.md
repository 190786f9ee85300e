# A trial cluster that has been used takes over the real cluster's backup (open)

**Tier** 3. **Found by** a reading of [an earlier fix](ops-trial-backup-stops-the-originals-backups.md).

**How it shows.** A backup is restored for practice. The trial gets a land, and backs up into the same place. The real cluster's next backup there exits with 1, and says to back up to a new place. Release 0.2.0 does the same.

**Cause.** A restored cluster may continue the backup that it came from, and a trial takes exactly the steps of a real successor.

**Fix.** None has been built. These rules were judged by reasoning.

| Rule | Why not |
|---|---|
| A new trunk needs a flag to continue a backup | After a real restore, the unchanged backup job would fail |
| Refuse a new trunk if the earlier one has made a run since the restore | It also refuses a planned move, and misses a trial that backs up before the real cluster's next run |
| Let the earlier trunk take the backup back | A lost cluster that returns would then discard the history of its real successor |
| Keep an index for each trunk | `restore` would have to choose, and one history's purges and expiry would delete the other's contents |

**Test.** The case of this name in `tools/cases` shows the fault.
