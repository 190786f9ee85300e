# A lost content stops some purges (open)

A reading of the code found it. While the blob store has lost the chunk list of one large file, no other large file can be purged. A lost content itself can be purged only with `--local`.

We found no safe fix, and built none.

- The lost file may share any chunk with the purged one. Erasing them would make a file unrepairable whose list a backup still has, and the backup's next run would erase them too.
- Keeping all chunks would end in `done` while every byte of the secret is still stored.
- A tombstone needs the content's Git id, so that commit ids stay the same. Only the bytes give that id.

So the purge is refused, and names the lost file. Wherever a copy of that file exists, a repair or `--local` ends the refusal. The case of this name in `tools/cases` shows the fault.
