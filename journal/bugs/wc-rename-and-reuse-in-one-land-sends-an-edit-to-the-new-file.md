# One land that renamed a file and reused its name sent an edit to the new file

**Who found it.** A review of the rule for a file's identity.

**How it showed.** An edit of billing's settings merged cleanly into those of search. The same happened after a swap, after a move over another file, with the two sides exchanged, and on the server.

**Cause.** Such a change deletes nothing at the name, so it passed for an edit.

**Fix.** [The contents decide whether the identity is in doubt](../330-a-change-that-mixes-files-up.md), and doubt is a conflict.

**Cost.** That entry lists the further reads, and the needless conflict after a copy.

**Test.** `one_change_that_gives_a_name_to_another_file_conflicts_with_an_edit` and the seeded `no_edit_reaches_another_file_across_lands_that_reuse_names` in `crates/client/working-copy/tests/working_copy/identity.rs`. `working_copy::restacking` covers the server.
