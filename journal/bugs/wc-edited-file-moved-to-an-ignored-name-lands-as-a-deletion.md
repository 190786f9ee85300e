# Some moves to an ignored name landed as deletions

**Who found it.** An independent test of working copies.

**How it showed.** A file left the trunk in silence if its folder, name and content all changed, or if its new name ended in `~`. So did an empty file, in `wc-move-of-an-empty-file-to-an-ignored-name-lands-as-a-deletion`.

**Cause.** The search left these files out, to avoid needless refusals.

**Fix.** Any ignored file of a similar size is a candidate. A commit compares them all. `status` compares 200: first those with the same name or folder, then those whose time stamps show a move, then the newest. An empty file counts if it is the only one of that name, lies in the same folder, or has such time stamps. A tie between similar files counts too.

**Cost.** A commit that deletes a file reads each small ignored file of half to twice its size. Deleting a file beside an editor's backup needs a commit by name. So may deleting an empty file, if a tool has moved or linked an empty ignored one.

**Test.** `an_ordinary_file_is_noticed_under_an_ignored_name_or_deep_in_an_ignored_folder` and `an_empty_file_is_noticed_under_an_ignored_name` in `crates/client/working-copy/tests/working_copy/moves.rs`.
