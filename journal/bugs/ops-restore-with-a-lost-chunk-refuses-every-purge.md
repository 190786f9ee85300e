# One lost chunk stopped every purge after a restore

- **Found by:** an independent test of blob stores, purges and restores.
- **How it showed:** The restored cluster refused even the purge of a small, unrelated file.
- **Cause:** The restore left out the whole lost file, with its chunk list. A purge reads every chunk list.
- **Fix:** A restore copies all that the backup has of a lost file. If the list itself is lost, the purge of a small file names that file and goes on.
- **Cost:** A lost list still stops the purge of a large file, which could take chunks that a repair needs. The error names the file.
- **Test:** `a_lost_large_file_stops_only_the_purges_that_could_take_its_chunks`.
