# Two files that held only the same header counted as a rename

**Who found it.** An independent test of working copies.

**How it showed.** An edit of `billing/__init__.py` landed in `search/BUILD`.

**Cause.** An equal pair was read only if it had one name, and only if the change also had other files to compare.

**Fix.** `commit` and `git push` read each small equal pair, unless it keeps its name and more than eight files make the same move.

**Cost.** A commit reads up to 200 more working files of at most 16 KiB. The lone rename of a file of comments is not recorded.

**Test.** `an_empty_file_or_a_header_is_no_rename_by_itself` in `crates/client/working-copy/tests/working_copy/identity.rs`.
