# An import failed at first on a file with chunks of a purged one

- **Found by:** a review of what the journal left open.
- **How it showed:** `import git` stopped with "send the change again", and the next run worked.
- **Cause:** The replicas drop such chunks until a land has named them. Unlike the other senders, an import never uploaded again.
- **Fix:** It uploads the large files of a refused request again, by the same rule as they do.
- **Cost:** An import keeps the Git id of each large file in memory.
- **Test:** `an_import_brings_in_a_file_that_has_chunks_of_a_purged_one`.
