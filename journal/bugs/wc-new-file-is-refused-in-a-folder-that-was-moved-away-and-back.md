# A new file is refused in a folder that was moved away and back

Tier 3. This bug is open.

- **Found by:** an independent test of working copies.
- **How it shows:** With the rule `*.bak`, `mv app app.bak; status; mv app.bak app; echo > app/new; land -m` is refused. The message says that `app/new` was ignored as `app.bak/new`, which never existed. Committing the file by name works.
- **Cause:** Every new file beneath a recognized folder is in doubt.
- **Why it is open:** The obvious fix skips the files that were born after the record was made. It was not built, because it would land two secrets that are refused today. One is a key that an editor saves anew after `mv private config`. The other is a key that is written between the last command and that move.
- **What might work:** Skip such a file only if its folder is tracked at its new place, and the record has nothing at the file's old path. That still lands a key that no command has seen, if its ignored folder replaces a tracked one.
